// An adapter with a model behind it, over real sockets, as a server sees it.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "lab/serving/service.h"
#include "models/helpers.h"

namespace leash::models {

// Answers with the state's first value. Like a real model, it runs one call at a time, and goes on
// with it when the client has gone.
class EchoModel {
 public:
  void hold(bool held) {
    const std::scoped_lock lock(mutex_);
    held_ = held;
    changed_.notify_all();
  }

  void await_call() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return running_; });
  }

  lab::Service service(std::string version) {
    return {std::move(version), [this](const Tensors& inputs, const std::stop_token& stop) {
              return infer(floats_of(**find_tensor(inputs, "observation/state"))->front(), stop);
            }};
  }

 private:
  Result<Tensors> infer(float mark, const std::stop_token& stop) {
    const std::scoped_lock one_at_a_time(gpu_);
    std::unique_lock lock(mutex_);
    running_ = true;
    changed_.notify_all();
    changed_.wait(lock, stop, [&] { return !held_; });
    running_ = false;
    if (mark < 0) return fail("out of memory");
    return Tensors{actions({1, 2}, {mark, 0})};
  }

  std::mutex gpu_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool held_ = false;
  bool running_ = false;
};

class AdapterRig : private server::ModelListener {
 protected:
  // Most of these models stand for one that cannot be changed.
  explicit AdapterRig(Protocol protocol)
      : config_{.url = {.protocol = protocol},
                .cannot_name = {Unnamed::kRequest | Unnamed::kVersion | Unnamed::kLoad}},
        protocol_(protocol) {}

  template <typename Infer>
  void serve_with(const Infer& infer, std::string version = "a") {
    serve(lab::session_for(protocol_, {std::move(version), [infer](const Tensors& inputs, auto&&) {
                                         return lab::Served(infer(inputs));
                                       }}));
  }
  void serve(lab::Session session) {
    listener_.reset();
    listener_ = lab::Listener::open(port_, std::move(session)).value();
    port_ = listener_->port();
    config_.url = parse_url(lab::served_url(protocol_, port_)).value();
  }
  void serve_version(std::string version) {
    serve(lab::session_for(protocol_, echo_.service(std::move(version))));
  }

  void open(int slots = 1) {
    model_ = connect(config_, slots, loop_);
    model_->open({}, *this);
  }

  void start(int frame) { start(frame, observation_marked(static_cast<float>(frame))); }
  void start(int call, const wire::Observation& observation, Duration budget = {}) {
    const server::ModelRow row{.observation = observation};
    model_->start({}, {.id = server::CallId(call), .rows = {&row, 1}, .budget = budget});
  }

  // Offers the model a slot for a check, as a server does, until it takes it.
  void offer_checks(int call) {
    while (!model_->start_check({}, server::CallId(call))) ASSERT_EQ(next(20ms), "nothing");
  }

  // The next thing that the server would hear.
  std::string next(Duration patience = 60s) {
    io::Timer timer(loop_, [&] { hear("nothing"); });
    timer.set(loop_.clock().now() + patience);
    while (events_.empty()) loop_.run();
    std::string event = std::move(events_.front());
    events_.pop_front();
    return event;
  }

  EchoModel echo_;
  Config config_;
  std::unique_ptr<lab::Listener> listener_;
  std::uint16_t port_ = 0;
  io::Loop loop_;
  std::unique_ptr<server::Model> model_;
  Instant replied_at_ = kNever;

 private:
  void hear(std::string event) {
    events_.push_back(std::move(event));
    loop_.stop();
  }
  void on_model_ready(Instant, const std::string& version) override { hear("ready " + version); }
  void on_model_lost(Instant) override { hear("lost"); }
  void on_model_replied(Instant at, server::CallId) override { replied_at_ = at; }
  void on_model_done(Instant, server::CallId call, server::ModelOutputs outputs) override {
    const server::RowOutput& output = outputs.front();
    const auto frame = static_cast<int>(call);
    if (!output) return hear(fmt::format("{} failed: {}", frame, output.error().message));
    hear(fmt::format("{} got {} from {} {}", frame, output->values(0),
                     output->version().reported() ? "reported" : "configured",
                     output->version().name()));
  }

  Protocol protocol_;
  std::deque<std::string> events_;
};

class Adapter : public testing::TestWithParam<Protocol>, protected AdapterRig {
 protected:
  Adapter() : AdapterRig(GetParam()) {}
};

inline std::vector<float> states_in(const Tensors& inputs) {
  return floats_of(*find_tensor(inputs, "observation/state").value()).value();
}

}  // namespace leash::models
