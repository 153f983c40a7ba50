#include "host/order_file.h"

#include <fmt/format.h>

#include <fstream>
#include <memory>
#include <utility>

#include "config/document.h"
#include "host/signals_blocked.h"
#include "io/replace_file.h"
#include "io/thread.h"
#include "wire/transport/channel.h"

namespace leash::host {
namespace {

std::string heading_for(std::string_view body) {
  return fmt::format("leash orders 1 {:08x}\n", wire::checksum(body));
}

}  // namespace

Result<wire::Kept> read_orders(const std::filesystem::path& file) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(file, error);
  if (error == std::errc::no_such_file_or_directory) return {};
  std::ifstream stream(file, std::ios::binary);
  if (!stream && !error) error.assign(errno, std::generic_category());
  if (error) return fail("{}: cannot read it: {}", file.string(), error.message());
  std::string text(std::min<std::uintmax_t>(size, 16 * config::kMaxFileBytes), '\0');
  stream.read(text.data(), std::ssize(text));
  const std::string body = text.substr(text.find('\n') + 1);
  if (wire::Kept kept; text.starts_with(heading_for(body)) && kept.ParseFromString(body))
    return kept;
  return fail("{}: it is damaged, or of a later release", file.string());
}

// By the time of the first order, it may be that no thread can start.
OrderFile::OrderFile(std::filesystem::path file) : file_(std::move(file)) {
  const SignalsBlocked blocked;
  thread_ = std::jthread([this](const std::stop_token& stop) { keep(stop); });
}

void OrderFile::save(const wire::Kept& kept, OnSaved on_saved) {
  const std::string body = kept.SerializeAsString();
  const std::lock_guard lock(mutex_);
  text_ = heading_for(body) + body;
  on_saved_ = std::move(on_saved);
  is_new_ = true;
  changed_.notify_one();
}

void OrderFile::keep(const std::stop_token& stop) {
  io::begin_thread("leash-orders");
  if (std::unique_lock lock(mutex_); !changed_.wait(lock, stop, [this] { return is_new_; })) return;
  io::remove_drafts({file_});
  Result<> saved;
  for (std::unique_lock lock(mutex_); is_new_ || !stop.stop_requested(); lock.lock()) {
    changed_.wait_for(lock, stop, 1s, [this] { return is_new_; });
    const bool is_due = std::exchange(is_new_, false) || !saved;
    const std::string text = text_;
    const OnSaved on_saved = on_saved_;
    lock.unlock();
    if (std::error_code error; is_due || !std::filesystem::exists(file_, error)) {
      on_saved(saved = io::replace_file(file_, text, io::Readers::kGroup));
    }
  }
}

orders::Store OrderFile::open_copy(const io::Warn& warn) {
  const Result<wire::Kept> kept = read_orders(file_);
  if (!kept) warn(kept.error().message + ", so the operators' orders will come from the relays");
  const auto on_saved = [warn, told = std::make_shared<bool>()](const Result<>& saved) {
    if (!std::exchange(*told, !saved) && !saved) {
      warn("this node keeps no copy of the operators' orders: " + saved.error().message);
    }
  };
  return {kept.value_or(wire::Kept()),
          [this, on_saved](const wire::Kept& next) { save(next, on_saved); }};
}

}  // namespace leash::host
