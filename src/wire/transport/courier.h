// Sends a link's large messages, such as frames, at the pace that its path can bear.
//
// A message leaves as one burst with parity, which is quickest, if the path has borne bursts of
// that size. Otherwise it goes in parts, of which only a window's worth is unacknowledged. So
// queues stay short, small messages pass between the parts, and only what was lost goes again.
// Where a queue has overflowed, each window is also spread over its round trip.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/fading_mean.h"
#include "wire/transport/channel.h"
#include "wire/transport/send_window.h"

namespace leash::wire {

// A thin line's queue would drop the end of a burst of such a message, each time that it is sent.
inline bool is_large(const google::protobuf::MessageLite& message) {
  return message.ByteSizeLong() > 4 * kMaxDatagramBytes;
}

// Every call takes the same link's channel.
class Courier {
 public:
  static constexpr std::size_t kRadioBurst = SendWindow::kFirst;
  static constexpr std::size_t kAnyBurst = std::numeric_limits<std::size_t>::max();

  explicit Courier(std::size_t first_burst) : window_(first_burst) {}

  // What is left of it at `useless` is dropped.
  void send(Instant now, Channel& channel, const Envelope& message, Instant useless = kNever);
  // For a message that is worth a wait: it goes in parts, however small a burst it would be.
  void send_surely(Instant now, Channel& channel, const Envelope& message);
  // Gives up the messages that have yet to arrive.
  void drop_all();

  void on_intake(Instant now, const Intake& intake);
  // The bursts that this counts as cut short met an outage, and no full queue.
  void excuse(const Intake& intake) { cut_short_ = std::max(cut_short_, intake.cut_short()); }
  // True if it acknowledges a part that was under way.
  bool on_receipt(Instant now, Channel& channel, const Receipt& receipt);
  // Another link over the same radio has fared so, and this one likely will.
  void learn_from(const Courier& other);
  // Bursts do not arrive, for whatever cause. It sends no more until parts have shown the path
  // sound.
  void distrust() { window_.distrust(); }
  // Bursts were too much for a queue.
  void on_overflow(Instant now);

  void on_timer(Instant now, Channel& channel);
  [[nodiscard]] Instant next_timer() const;

  // A message in parts has yet to arrive.
  [[nodiscard]] bool busy() const { return !parcels_.empty(); }
  // Some of its parts have yet to leave.
  [[nodiscard]] bool backed_up() const;
  // So many have that another message would wait long behind them.
  [[nodiscard]] bool is_full() const;
  // Some of its last parts have arrived, but most were lost.
  [[nodiscard]] bool trickles() const { return lost_share_.get() > 0.5; }
  // While it is busy: when a part last arrived, or it began.
  [[nodiscard]] Instant progressed() const { return progressed_; }

 private:
  struct Parcel {
    std::string parts;
    Instant useless;
    Attendance arrived;
    std::set<std::size_t> unsent;  // Or lost.
  };
  // One sending of one part.
  struct Flight {
    Sequence sequence = 0;
    Sequence parcel = 0;
    std::size_t index = 0;
    Instant sent;
    bool paced = false;
    Instant lost_at = kNever;  // Once a later one has arrived.
  };

  // How things stood before a run of parts seemed lost. They may only have been overtaken.
  struct Undo {
    Sequence lost = 0;
    SendWindow window;
  };

  void enqueue(Instant now, Channel& channel, const Envelope& message, Instant useless,
               bool urgent);
  void fill_window(Instant now, Channel& channel);
  Part launch(Instant now, Sequence sequence, Sequence parcel, std::size_t index);
  void note_arrival(const Flight& flight);
  void note_round_trip(Duration sample);
  void forgive_overtaken(const Receipt& receipt);
  void note_losses(Instant now, double usual_loss);
  void narrow(Instant now, std::size_t too_many);
  [[nodiscard]] bool is_silent(Instant now) const;
  [[nodiscard]] Instant probe_at() const;
  [[nodiscard]] Duration part_gap(Instant now) const;

  SendWindow window_;
  std::size_t burst_ = 0;  // The datagrams that left as bursts at `burst_at_`.
  Instant burst_at_ = Instant::min();
  std::uint32_t cut_short_ = 0;

  std::map<Sequence, Parcel> parcels_;
  Sequence next_parcel_ = 0;
  std::vector<Flight> flights_;            // Oldest first.
  FadingMean<> lost_share_;                // Of the last parts whose fate a receipt has shown.
  Instant next_part_at_ = Instant::min();  // By their pace.
  Instant resume_at_ = kNever;             // While only the pace holds parts back.
  std::size_t unasked_ = 0;                // Parts since one asked for a receipt.
  Instant unanswered_since_ = kNever;
  Instant revived_ = Instant::min();  // When a part last arrived after a silence.
  std::optional<Undo> undo_;
  std::vector<Sequence>
      charged_;                // Parts that narrowed the window, and that a receipt may yet name.
  Duration reordering_ = 2ms;  // By which a part may be overtaken, and still come.

  // Since it was last idle.
  Duration longest_queued_{};
  bool first_receipt_ = false;
  Instant progressed_;
  std::size_t parts_ = 0;
  bool window_filled_ = false;
  bool probed_ = false;

  FadingMean<Duration> round_trip_;  // Zero until a part has arrived.
  FadingMean<Duration> deviation_;
  Duration least_round_trip_ = Duration::max();
  int probes_ = 0;  // Since a part last arrived.
};

// For a message that is sent again until it has had its effect. So a large one may be left out.
inline void send_repeatable(Instant now, Channel& channel, Courier& courier,
                            const Envelope& message) {
  if (!is_large(message)) return channel.send(message);
  if (!courier.backed_up()) courier.send_surely(now, channel, message);
}

}  // namespace leash::wire
