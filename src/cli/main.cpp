// Every command in one program: build/leash, and `leash-lab` once installed.
#include "cli/program.h"

int main(int argc, char** argv) {
  using namespace leash::cli;
  return run_program(
      "leash", argc, argv,
      {add_sim, add_demo, add_sandbox, add_run, add_audit, add_capacity, add_fake_model, add_robot,
       add_nodes, add_keys, add_watch, add_order, add_desk, add_log, add_log_fetch});
}
