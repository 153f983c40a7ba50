// The commands that a robot needs, without the libraries that the others do.
#include "cli/program.h"

int main(int argc, char** argv) {
  using namespace leash::cli;
  return run_program("leash-robot", argc, argv, {add_robot, add_log});
}
