// Foxglove knows the schemas of events and images by their names, and shows them in its panels.
#include <fmt/compile.h>
#include <openssl/evp.h>

#include <map>

#include "base/try.h"
#include "log/images/images.h"
#include "log/inspect/dated.h"
#include "log/inspect/json.h"
#include "log/inspect/kept.h"
#include "log/inspect/mcap.h"
#include "log/inspect/words.h"

namespace leash::log {
namespace {

constexpr std::string_view kCommandSchema = R"({"type":"object","properties":{
  "tick":{"type":"integer"},"v":{"type":"number"},"w":{"type":"number"},
  "source":{"type":"string"},"frame":{"type":"integer"}}})";
constexpr std::string_view kPlanSchema = R"({"type":"object","properties":{
  "boot":{"type":"string"},"frame":{"type":"integer"},"age_ms":{"type":"number"},
  "model_version":{"type":"string"},"server":{"type":"string"},"person":{"type":"string"},
  "relay":{"type":"string"},
  "epoch":{"type":"integer"},"slowed":{"type":"number"},
  "step_ms":{"type":"number"},"values":{"type":"object"},
  "steps":{"type":"array","items":{"type":"object","properties":{
    "v":{"type":"number"},"w":{"type":"number"}}}}}})";
constexpr std::string_view kEventSchema = R"({"type":"object","properties":{
  "timestamp":{"type":"object","properties":{"sec":{"type":"integer"},"nsec":{"type":"integer"}}},
  "level":{"type":"integer"},"message":{"type":"string"},"name":{"type":"string"},
  "file":{"type":"string"},"line":{"type":"integer"}}})";
constexpr std::string_view kImageSchema = R"({"type":"object","properties":{
  "timestamp":{"type":"object","properties":{"sec":{"type":"integer"},"nsec":{"type":"integer"}}},
  "frame_id":{"type":"string"},"data":{"type":"string","contentEncoding":"base64"},
  "format":{"type":"string"}}})";

constexpr std::size_t kMaxOtherTopics = 256;

using Channel = McapWriter::Channel;

enum Severity { kDebug = 1, kInfo = 2, kWarning = 3, kError = 4 };

Severity severity_of(const Record& record) {
  if (record.has_schedule() || record.has_started() || record.has_anchor()) return kDebug;
  return record.has_missed() || record.has_refusals() || record.stop().too_slow() ? kWarning
                                                                                  : kInfo;
}

std::string timestamp(WallTime time) {
  const Duration since = std::max(time, WallTime{}).time_since_epoch();
  return fmt::format(FMT_COMPILE(R"({{"sec":{},"nsec":{}}})"), since / 1s, since % 1s / 1ns);
}

std::string base64(const std::string& bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');  // A final zero goes into the string's own.
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

class McapExport final : public DatedVisitor {
 public:
  McapExport(io::Disk& disk, const ImageIndex& ring, McapWriter& mcap)
      : DatedVisitor(disk), ring_(ring), mcap_(mcap) {}

 private:
  void on_dated_record(When time, const Record& record) override {
    now_ = time.value_or(now_);
    if (!record.has_track()) add_event(severity_of(record), describe(record, boot()));
  }

  void on_dated_row(When time, const Row& row) override {
    now_ = time.value_or(now_);
    if (row.confirmed && row.source == Source::kPlan && row.tick == row.schedule->first_tick()) {
      mcap_.add_message(plans_, now_, json_of(*row.schedule, boot()));
    }
    if (row.schedule != nullptr) add_image(*row.schedule, row.tick);
    mcap_.add_message(
        row.confirmed ? commands_ : candidates_, now_,
        fmt::format(FMT_COMPILE(R"({{"tick":{},"v":{},"w":{},"source":"{}","frame":{}}})"),
                    row.tick, row.command.linear_um_s / 1e6, row.command.angular_urad_s / 1e6,
                    name(row.source), row.schedule != nullptr ? row.schedule->frame() : 0));
  }

  [[nodiscard]] bool needs(Record::BodyCase kind) const override { return kind != Record::kTrack; }

  void tell(const std::string& finding) override {
    if (now_ != WallTime{}) add_event(kError, finding);
  }

  void add_image(const Schedule& plan, Tick tick) {
    const std::pair image(BootId{boot().id()}, FrameNumber{plan.frame()});
    if (image.first == last_image_.first && image.second <= last_image_.second) return;
    last_image_ = image;
    const std::optional<Image> seen = ring_.find(image.first, image.second);
    if (!seen) return;
    const WallTime captured = now_ - (boot().has_linear() ? frame_age(plan, tick, boot()) : 0s);
    add_jpeg(images_, captured, "camera", seen->jpeg());
    for (const Image::View& view : seen->views()) {
      add_other("/leash/view/" + printable(view.camera()), captured, view.camera(), view.jpeg());
    }
    if (std::exchange(last_goal_, seen->goal_digest()) != seen->goal_digest() &&
        !seen->goal().empty()) {
      add_other("/leash/goal", captured, "goal", seen->goal());
    }
  }

  void add_other(const std::string& topic, WallTime time, const std::string& camera,
                 const std::string& jpeg) {
    if (!others_.contains(topic)) {
      if (others_.size() == kMaxOtherTopics) return;
      others_[topic] = mcap_.add_channel(topic, "foxglove.CompressedImage", kImageSchema);
    }
    add_jpeg(others_.at(topic), time, camera, jpeg);
  }

  void add_jpeg(Channel channel, WallTime time, const std::string& camera,
                const std::string& jpeg) {
    mcap_.add_message(channel, time,
                      fmt::format(R"({{"timestamp":{},"frame_id":{},"data":"{}","format":"jpeg"}})",
                                  timestamp(time), json_text(camera), base64(jpeg)));
  }

  void add_event(Severity level, const std::string& message) {
    mcap_.add_message(
        events_, now_,
        fmt::format(R"({{"timestamp":{},"level":{},"message":{},"name":{},"file":"","line":0}})",
                    timestamp(now_), static_cast<int>(level), json_text(message),
                    json_text(boot().robot())));
  }

  const ImageIndex& ring_;
  McapWriter& mcap_;
  Channel commands_ = mcap_.add_channel("/leash/command", "leash.Command", kCommandSchema);
  Channel candidates_ = mcap_.add_channel("/leash/unconfirmed", "leash.Command", kCommandSchema);
  Channel plans_ = mcap_.add_channel("/leash/plan", "leash.Plan", kPlanSchema);
  Channel events_ = mcap_.add_channel("/leash/events", "foxglove.Log", kEventSchema);
  Channel images_ = mcap_.add_channel("/leash/image", "foxglove.CompressedImage", kImageSchema);
  std::map<std::string, Channel> others_;  // Of images, by topic.
  std::uint64_t last_goal_ = 0;
  WallTime now_;  // What has no time of its own goes with what came before.
  std::pair<BootId, FrameNumber> last_image_;
};

}  // namespace

Result<Findings> export_mcap(io::Disk& disk, Window window, std::ostream& out) {
  const ImageIndex ring = TRY(ImageIndex::make(disk, window.from, window.to));
  McapWriter mcap(out);
  Findings findings = TRY(McapExport(disk, ring, mcap).replay_window(window));
  findings.add(findings_of(ring));
  mcap.finish();
  return findings;
}

}  // namespace leash::log
