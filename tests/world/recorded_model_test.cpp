#include "lab/world/recorded_model.h"

#include <gmock/gmock.h>

#include "lab/records/folder.h"
#include "log/rig/files.h"

namespace leash::lab {
namespace {

struct QuietModel : server::Model {
  void open(Instant /*now*/, server::ModelListener& to) override { listener = &to; }
  void start(Instant /*now*/, const server::ModelCall& /*call*/) override {}
  void cancel(Instant /*now*/, server::CallId /*call*/) override {}
  server::ModelListener* listener = nullptr;
};

struct ReplyListener : server::ModelListener {
  void on_model_ready(Instant /*now*/, const std::string& /*version*/) override {}
  void on_model_lost(Instant /*now*/) override {}
  void on_model_done(Instant /*now*/, server::CallId /*call*/,
                     server::ModelOutputs /*outputs*/) override {}
  void on_model_replied(Instant at, server::CallId call) override {
    replies.emplace_back(at, call);
  }
  std::vector<std::pair<Instant, server::CallId>> replies;
};

TEST(RecordedModel, TellsItsServerWhenAHeldAnswerWasGiven) {
  const Scenario scenario = parse_scenario("servers = [{count = 1}]").value();
  const log::rig::ScratchFolder folder;
  std::filesystem::create_directory(records::records_folder(folder.path()));
  auto writer = records::Writer::open(folder.path(), "pool", records::Buffering::kNone).value();
  QuietModel model;
  ReplyListener server;
  RecordedModel recorded(scenario, scenario.nodes.size() - 1, model, writer);
  recorded.open(SkewedClock::kStart, server);
  const Instant replied = SkewedClock::kStart + 1s;
  model.listener->on_model_replied(replied, server::CallId{7});
  EXPECT_THAT(server.replies, testing::ElementsAre(std::pair(replied, server::CallId{7})));
}

}  // namespace
}  // namespace leash::lab
