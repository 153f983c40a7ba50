#include "wire/transport/courier.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace leash::wire {
namespace {

constexpr std::size_t kReceiptsInAWindow = 8;
constexpr std::size_t kMostPartsForAReceipt = 16;
// On a lossy radio, it takes a longer run of lost parts to show an overflow.
constexpr double kRunByChance = 1e-6;
constexpr std::size_t kLongestRun = 8;
// So many paced parts leave together, which any queue holds.
constexpr int kPartsAtOnce = 4;
constexpr int kPartsInLostShare = 16;
constexpr Duration kSilentAfter = 250ms;
constexpr Duration kMostReordering = 64ms;
constexpr Duration kFirstRoundTrip = 50ms;
constexpr Duration kProbeSlack = 5ms;
constexpr int kMostProbeDoublings = 4;
constexpr Duration kLongestProbeGap = 200ms;
// No plan could come over a longer one. So it is a spell, and must not time what follows it.
constexpr Duration kLongestUsefulRoundTrip = 500ms;

}  // namespace

void Courier::send(Instant now, Channel& channel, const Envelope& message, Instant useless) {
  const std::size_t size = message.ByteSizeLong();
  if (size <= kMaxWholeBytes) return channel.send(message);
  const std::size_t burst = (now == burst_at_ ? burst_ : 0) + Layout{size}.data_pieces();
  if (busy() || burst > window_.burst()) return enqueue(now, channel, message, useless, true);
  burst_ = burst;
  burst_at_ = now;
  channel.send(message);
}

void Courier::send_surely(Instant now, Channel& channel, const Envelope& message) {
  if (message.ByteSizeLong() <= kMaxWholeBytes) return channel.send(message);
  enqueue(now, channel, message, kNever, false);
}

void Courier::drop_all() {
  parcels_.clear();
  flights_.clear();
  resume_at_ = kNever;
}

void Courier::on_intake(Instant now, const Intake& intake) {
  if (std::exchange(cut_short_, std::max(cut_short_, intake.cut_short())) < intake.cut_short()) {
    on_overflow(now);
  }
  window_.on_spread(Duration(intake.spread_us()));
}

void Courier::on_overflow(Instant now) {
  if (burst_at_ > window_.narrowed()) narrow(now, burst_);
}

void Courier::learn_from(const Courier& other) {
  window_ = other.window_;
  if (least_round_trip_ == Duration::max()) round_trip_.set(other.round_trip_.get());
}

bool Courier::on_receipt(Instant now, Channel& channel, const Receipt& receipt) {
  forgive_overtaken(receipt);
  const auto newest = std::ranges::find(flights_, receipt.newest(), &Flight::sequence);
  if (newest == flights_.end()) return false;
  const Duration sample = now - newest->sent;
  if (is_silent(now)) revived_ = now;
  unanswered_since_ = kNever;
  note_round_trip(std::min(sample, kLongestUsefulRoundTrip));
  const Duration patience =
      std::max(sample, round_trip_.get()) + std::max(reordering_, 2 * deviation_.get());
  const auto has_arrived = [&](const Flight& flight) { return names(receipt, flight.sequence); };
  for (auto flight = flights_.begin(); flight <= newest; ++flight) {
    flight->lost_at = std::min(flight->lost_at, flight->sent + patience);
    if (has_arrived(*flight)) note_arrival(*flight);
  }
  // A queue that is a little too short drops only the last parts, but those of every message.
  if (probes_ > 0 && longest_queued_ >= SendWindow::kLongQueue / 2 && newest != flights_.begin() &&
      !has_arrived(*std::prev(newest)) && revived_ != now) {
    narrow(now, parts_ / 2);
  }
  const Duration queued = sample - least_round_trip_;
  longest_queued_ = std::max(longest_queued_, queued);
  window_.on_arrived(now, std::erase_if(flights_, has_arrived), queued, window_filled_ ? parts_ : 0,
                     round_trip_.get());
  probes_ = 0;

  progressed_ = now;
  std::erase_if(parcels_, [](const auto& parcel) { return parcel.second.arrived.is_enough(); });
  if (!busy() && !window_filled_ && !probed_) window_.on_passed_whole(now, parts_, longest_queued_);
  on_timer(now, channel);
  return true;
}

void Courier::on_timer(Instant now, Channel& channel) {
  std::erase_if(parcels_, [&](const auto& parcel) { return now >= parcel.second.useless; });
  std::erase_if(flights_, [&](const Flight& flight) { return !parcels_.contains(flight.parcel); });
  note_losses(now, channel.outbound_loss());
  if (now >= probe_at()) {
    // The last parts or their receipts are lost, or only slow. The receipt for one more tells
    // which.
    ++probes_;
    probed_ = true;
    const Flight last = flights_.back();
    Part part = launch(now, channel.next_sequence(), last.parcel, last.index);
    part.piece.wants_receipt = true;
    channel.send({&part, 1});
  }
  fill_window(now, channel);
}

Instant Courier::next_timer() const {
  // Those that have been overtaken come first.
  return std::min({flights_.empty() ? kNever : flights_.front().lost_at, probe_at(), resume_at_});
}

bool Courier::backed_up() const {
  return std::ranges::any_of(parcels_, [](auto& parcel) { return !parcel.second.unsent.empty(); });
}

bool Courier::is_full() const {
  int unsent = 0;
  for (const auto& [number, parcel] : parcels_) unsent += static_cast<int>(parcel.unsent.size());
  return round_trip_.get() * unsent / window_.parts() > SendWindow::kLongQueue;
}

void Courier::enqueue(Instant now, Channel& channel, const Envelope& message, Instant useless,
                      bool urgent) {
  Layout layout{.message_bytes = message.ByteSizeLong(), .in_parts = true};
  if (layout.message_bytes > kMaxMessageBytes) return;
  // Parity saves the round trips that losses would cost.
  if (urgent)
    layout.parity_per_group = parity_needed(layout.data_pieces_in(0), channel.outbound_loss());
  // A link that is never idle must also learn that its path has grown longer.
  first_receipt_ |= !busy() || window_.parts() <= kRadioBurst;
  if (!busy()) {
    progressed_ = now;
    longest_queued_ = 0s;
    parts_ = now == burst_at_ ? burst_ : 0;
    window_filled_ = probed_ = false;
    probes_ = 0;
  }
  Parcel parcel{cut_into_parts(message, layout), useless, Attendance(layout)};
  for (std::size_t index = 0; index < layout.pieces(); ++index) parcel.unsent.insert(index);
  parcels_.emplace(next_parcel_++, std::move(parcel));
  parts_ += layout.pieces();
  fill_window(now, channel);
}

void Courier::fill_window(Instant now, Channel& channel) {
  const auto window =
      static_cast<std::size_t>(is_silent(now) ? SendWindow::kLeast : window_.parts());
  const std::size_t for_a_receipt =
      std::clamp<std::size_t>(window / kReceiptsInAWindow, 1, kMostPartsForAReceipt);
  const Duration gap = part_gap(now);
  const Duration slack = (kPartsAtOnce - 1) * gap;
  next_part_at_ = gap == 0s ? now : std::max(next_part_at_, now - slack);
  std::vector<Part> parts;
  for (auto& [number, parcel] : parcels_) {
    while (!parcel.unsent.empty() && flights_.size() < window && next_part_at_ <= now) {
      const auto sequence = static_cast<Sequence>(channel.next_sequence() + parts.size());
      const std::size_t index = parcel.unsent.extract(parcel.unsent.begin()).value();
      parts.push_back(launch(now, sequence, number, index));
      next_part_at_ += gap;
      const bool asks =
          ++unasked_ >= for_a_receipt || parcel.unsent.empty() || flights_.size() == window;
      parts.back().piece.wants_receipt = asks;
      if (asks) unasked_ = 0;
    }
  }
  window_filled_ |= backed_up();
  resume_at_ = backed_up() && flights_.size() < window ? next_part_at_ + slack : kNever;
  channel.send(parts);
}

Part Courier::launch(Instant now, Sequence sequence, Sequence parcel, std::size_t index) {
  unanswered_since_ = std::min(unanswered_since_, now);
  flights_.push_back({.sequence = sequence,
                      .parcel = parcel,
                      .index = index,
                      .sent = now,
                      .paced = window_.is_wary(now)});
  const Parcel& whole = parcels_.at(parcel);
  const Layout& layout = whole.arrived.layout();
  return {{.layout = layout, .index = index, .number = parcel},
          std::string_view(whole.parts).substr(index * layout.piece_bytes(), layout.piece_bytes())};
}

void Courier::note_arrival(const Flight& flight) {
  lost_share_.add(0, kPartsInLostShare);
  Parcel& parcel = parcels_.at(flight.parcel);
  if (parcel.arrived.present()[flight.index]) return;
  parcel.arrived.add(flight.index);
  parcel.unsent.erase(flight.index);
}

// TCP's estimator (RFC 6298).
void Courier::note_round_trip(Duration sample) {
  if (least_round_trip_ == Duration::max()) {
    round_trip_.set(sample);
    deviation_.set(sample / 2);
  }
  deviation_.add(std::chrono::abs(sample - round_trip_.get()), 4);
  round_trip_.add(sample, 8);
  // It creeps up, in case the path has grown longer.
  least_round_trip_ = std::min(least_round_trip_, sample);
  if (std::exchange(first_receipt_, false)) least_round_trip_ += (sample - least_round_trip_) / 16;
}

// Parts that were taken for lost have come after all.
void Courier::forgive_overtaken(const Receipt& receipt) {
  std::size_t overtaken =
      std::erase_if(charged_, [&](Sequence one) { return names(receipt, one); });
  std::erase_if(charged_, [&](Sequence one) {
    return std::cmp_greater(static_cast<std::int32_t>(receipt.newest() - one), kReceiptCovers);
  });
  window_.forgive(overtaken);
  if (undo_ && names(receipt, undo_->lost)) {
    ++overtaken;
    window_ = undo_->window;
    undo_.reset();
  }
  if (overtaken == 0) return;
  reordering_ = std::min(2 * std::max(reordering_, 2 * deviation_.get()), kMostReordering);
}

void Courier::note_losses(Instant now, double usual_loss) {
  std::size_t telling_run = kOverflowingRun;
  while (telling_run < kLongestRun && std::pow(usual_loss, telling_run) > kRunByChance)
    ++telling_run;
  std::size_t run = 0;
  auto flight = flights_.begin();
  for (; flight != flights_.end() && now >= flight->lost_at; ++flight) {
    run = run > 0 && flight->sequence == std::prev(flight)->sequence + 1 ? run + 1 : 1;
    lost_share_.add(1, kPartsInLostShare);
    if (run == telling_run && flight->sent > std::max(window_.narrowed(), revived_)) {
      const Undo undo{flight->sequence, window_};
      narrow(now, parts_);
      undo_ = undo;
    }
    if (flight->paced && flight->sent > revived_) {
      window_.on_paced_loss();
      charged_.push_back(flight->sequence);
    }
    Parcel& parcel = parcels_.at(flight->parcel);
    if (!parcel.arrived.present()[flight->index]) parcel.unsent.insert(flight->index);
  }
  flights_.erase(flights_.begin(), flight);
}

void Courier::narrow(Instant now, std::size_t too_many) {
  window_.on_overflow(now, too_many);
  undo_.reset();
}

// A path that passes no parts is sent few. That says nothing of its queue, so it narrows nothing.
bool Courier::is_silent(Instant now) const {
  return unanswered_since_ < now - kSilentAfter - 2 * round_trip_.get();
}

Duration Courier::part_gap(Instant now) const {
  return window_.is_wary(now) ? round_trip_.get() / static_cast<int>(window_.parts()) : 0s;
}

Instant Courier::probe_at() const {
  if (flights_.empty()) return kNever;
  const bool timed = least_round_trip_ != Duration::max();
  const Duration gap =
      (timed ? round_trip_.get() : kFirstRoundTrip) + 4 * deviation_.get() + kProbeSlack;
  const Duration doubled = gap * (1 << std::min(probes_, kMostProbeDoublings));
  return std::max(progressed_, flights_.back().sent) +
         std::min(doubled, std::clamp(gap, kLongestProbeGap, kLongestUsefulRoundTrip));
}

}  // namespace leash::wire
