#include "connection.h"

#include <algorithm>
#include <utility>

#include "plain_bytes.h"

namespace leash::peers {
namespace {

// Far fewer acknowledgements than TCP sends, which spares the peer's radios.
constexpr int kPacketsAnAck = 16;
constexpr Duration kAckDelay = 10ms;
constexpr int kMostDoublings = 2;
constexpr Duration kAssembledWithin = 3s;

}  // namespace

void Connection::send(Instant now, std::string message, Instant useless_at) {
  const std::size_t pieces = pieces_in(message.size());
  outgoing_[++messages_] = {std::move(message), useless_at, pieces};
  for (std::uint32_t index = 0; index < pieces; ++index) unsent_.push_back({messages_, index});
  fill_window(now);
}

void Connection::fill_window(Instant now) {
  std::erase_if(outgoing_, [&](const auto& one) { return one.second.useless_at <= now; });
  std::string burst;
  for (; !unsent_.empty() && flying_.size() < window_; unsent_.pop_front()) {
    const auto message = outgoing_.find(unsent_.front().message);
    if (message == outgoing_.end()) continue;
    append(now, unsent_.front(), message->second.bytes, burst);
    // Only a burst's last datagram may be short.
    if (burst.size() % wire::kMaxDatagramBytes != 0) network_.send(link_, std::exchange(burst, {}));
  }
  if (!burst.empty()) network_.send(link_, burst);
}

void Connection::append(Instant now, Piece piece, std::string_view message, std::string& burst) {
  const std::size_t start = burst.size();
  put(kData, burst);
  put(DataHeader{++packets_, piece, static_cast<std::uint32_t>(message.size())}, burst);
  burst += message.substr(piece.index * kPieceBytes, kPieceBytes);
  // A short datagram gets the radio's fast lane, and those that it overtook would seem lost.
  if (message.size() > kPieceBytes || (piece.message == 0 && !flying_.empty())) {
    burst.resize(start + wire::kMaxDatagramBytes);
  }
  flying_.push_back({packets_, piece, now});
  last_sent_ = now;
  silent_since_ = std::min(silent_since_, now);
}

void Connection::ping(Instant now) {
  std::string burst;
  append(now, {}, "", burst);
  network_.send(link_, burst);
}

std::optional<std::string> Connection::receive(Instant now, std::string_view datagram) {
  if (take<Tag>(datagram) == kAck) {
    on_ack(now, take<Ack>(datagram));
    return {};
  }
  const auto header = take<DataHeader>(datagram);
  const bool follows_loss = header.number != ack_.newest + 1;
  if (header.number > ack_.newest) {
    ack_.arrived <<= header.number - std::exchange(ack_.newest, header.number);
  }
  if (const std::size_t age = ack_.newest - header.number; age < ack_.arrived.size()) {
    ack_.arrived.set(age);
  }
  const bool is_ping = header.piece.message == 0;
  std::optional<std::string> whole = is_ping ? std::nullopt : assemble(now, header, datagram);
  ack_due_ = std::min(ack_due_, now + kAckDelay);
  if (++unreported_ == kPacketsAnAck || follows_loss || is_ping || whole) acknowledge();
  return whole;
}

std::optional<std::string> Connection::assemble(Instant now, const DataHeader& header,
                                                std::string_view bytes) {
  while (!incoming_.empty() && incoming_.begin()->second.began < now - kAssembledWithin) {
    incoming_.erase(incoming_.begin());
  }
  const auto [found, is_new] = incoming_.try_emplace(header.piece.message);
  Incoming& message = found->second;
  if (is_new) {
    const std::size_t pieces = pieces_in(header.message_bytes);
    message = {now, std::string(header.message_bytes, 0), std::vector<bool>(pieces), pieces};
  }
  if (message.has[header.piece.index]) return {};
  message.has[header.piece.index] = true;
  const std::size_t start = header.piece.index * kPieceBytes;
  bytes.copy(&message.bytes[start], header.message_bytes - start);
  return --message.missing == 0 ? std::optional(std::move(message.bytes)) : std::nullopt;
}

void Connection::acknowledge() {
  std::string datagram(1, kAck);
  put(ack_, datagram);
  network_.send(link_, datagram);
  unreported_ = 0;
  ack_due_ = kNever;
}

// Links keep their packets in order, so one that a later one has passed is lost.
void Connection::on_ack(Instant now, const Ack& ack) {
  std::vector<Piece> lost;
  for (; !flying_.empty() && flying_.front().number <= ack.newest; flying_.pop_front()) {
    const Flying& packet = flying_.front();
    const std::size_t age = ack.newest - packet.number;
    if (age == 0) round_trip_ += (now - packet.sent - round_trip_) / 8;
    const auto message = outgoing_.find(packet.piece.message);
    if (message == outgoing_.end()) continue;
    if (age >= ack.arrived.size() || !ack.arrived[age]) {
      lost.push_back(packet.piece);
    } else if (--message->second.unacknowledged == 0) {
      outgoing_.erase(message);
    }
  }
  unsent_.insert(unsent_.begin(), lost.begin(), lost.end());
  probes_ = 0;
  last_heard_ = now;
  silent_since_ = flying_.empty() ? kNever : now;
  fill_window(now);
}

void Connection::on_timer(Instant now) {
  if (now >= ack_due_) acknowledge();
  if (now < next_timer()) return;
  // Its acknowledgement will show which of the last packets were lost.
  ping(now);
  ++probes_;
}

Instant Connection::next_timer() const {
  if (flying_.empty()) return ack_due_;
  const Duration patience = (round_trip_ + kAckDelay) * (1 << std::min(probes_, kMostDoublings));
  return std::min(ack_due_, std::max(last_sent_, last_heard_) + patience);
}

std::size_t Connection::unfinished(Instant now) const {
  return std::ranges::count_if(outgoing_,
                               [&](const auto& one) { return one.second.useless_at > now; });
}

}  // namespace leash::peers
