// The shipped Server, beside a model that does as a test says.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/random.h"
#include "rig/steady_output.h"
#include "rig/switchboard.h"
#include "server/server.h"

namespace leash::rig {

class TestServer final : private server::Model {
 public:
  // Its model is cold until warm_up().
  TestServer(Switchboard& board, const server::Options& options, server::Sensors wanted = {})
      : takes(std::move(wanted)),
        port(board.add(options.name, wire::Role::kServer)),
        server(board.now(), options, port, *this, stable_hash(options.name)),
        board_(board) {
    port.plug(server);
  }

  void warm_up(const std::string& version = "v1") {
    listener->on_model_ready(board_.now(), version);
  }

  const server::Sensors takes;
  server::ModelListener* listener = nullptr;  // As the server opens its model.
  Port& port;
  server::Server server;
  Duration latency = 300ms;
  Duration row_time{};  // For each row after the first.
  bool can_cancel = true;
  std::function<server::RowOutput(std::uint64_t frame)> output = [](std::uint64_t) {
    return straight_ahead();
  };
  std::vector<std::uint64_t> frames;  // Of every row so far.
  wire::Observation last_seen;
  std::map<server::CallId, std::size_t> running;  // With their numbers of rows.

 private:
  void open(Instant /*now*/, server::ModelListener& its) override { listener = &its; }

  [[nodiscard]] server::Sensors sensors() const override { return takes; }

  void start(Instant /*now*/, const server::ModelCall& call) override {
    server::ModelOutputs outputs;
    for (const server::ModelRow& row : call.rows) {
      const auto frame = static_cast<std::uint64_t>(row.frame);
      last_seen = row.observation;
      const std::string key = row.observation.images(0) + row.observation.instruction();
      const bool is_old = row.robot.empty();
      if (!is_old) frames.push_back(frame);
      outputs.push_back(is_old ? answers_.at(key) : output(frame));
      answers_.insert_or_assign(key, outputs.back());
    }
    running[call.id] = outputs.size();
    end_after(latency + row_time * (std::ssize(outputs) - 1), call.id, outputs);
  }

  void cancel(Instant /*now*/, server::CallId call) override {
    if (can_cancel && running.contains(call))
      end_after(0s, call, server::ModelOutputs(running.at(call), fail("cancelled")));
  }

  void end_after(Duration delay, server::CallId call, const server::ModelOutputs& outputs) {
    board_.after(delay, [=, this] {
      if (running.erase(call) > 0) listener->on_model_done(board_.now(), call, outputs);
    });
  }

  Switchboard& board_;
  std::map<std::string, server::RowOutput> answers_;  // To each frame, for trials and known rows.
};

}  // namespace leash::rig
