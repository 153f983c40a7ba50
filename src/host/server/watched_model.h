// Stands between a server and its model, so that the host learns of the model's events too.
#pragma once

#include <functional>
#include <utility>

#include "server/model.h"

namespace leash::host {

class WatchedModel final : public server::Model, private server::ModelListener {
 public:
  // Calls `after_event` each time that the server has handled an event of `model`.
  WatchedModel(server::Model& model, std::function<void()> after_event)
      : model_(model), after_event_(std::move(after_event)) {}

  void open(Instant now, server::ModelListener& listener) override {
    listener_ = &listener;
    model_.open(now, *this);
  }
  void start(Instant now, const server::ModelCall& call) override { model_.start(now, call); }
  void cancel(Instant now, server::CallId call) override { model_.cancel(now, call); }

 private:
  void on_model_ready(Instant now, const std::string& version) override {
    listener_->on_model_ready(now, version);
    after_event_();
  }
  void on_model_lost(Instant now) override {
    listener_->on_model_lost(now);
    after_event_();
  }
  void on_model_done(Instant now, server::CallId call, server::ModelOutputs outputs) override {
    listener_->on_model_done(now, call, std::move(outputs));
    after_event_();
  }

  server::Model& model_;
  std::function<void()> after_event_;
  server::ModelListener* listener_ = nullptr;
};

}  // namespace leash::host
