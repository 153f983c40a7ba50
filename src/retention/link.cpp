#include "retention/link.h"

#include <functional>
#include <optional>
#include <utility>

#include "io/lookup.h"
#include "retention/channel.h"

namespace leash::retention {
namespace {

class TlsLink final : public Link {
 public:
  TlsLink(std::string address, io::NodeKey key, double bytes_per_s, const std::stop_token& stop)
      : address_(std::move(address)),
        key_(std::move(key)),
        bytes_per_s_(bytes_per_s),
        on_stop_(stop, [this] { loop_.stop(); }),
        stop_(stop) {}

  Result<Reply::Kind> ask(const Request& request) override {
    const std::string message = request.SerializeAsString();
    return connect()
        .and_then([&] { return pace(message.size()); })
        .and_then([&] { return await<void>([&](auto done) { channel_.send(message, done); }); })
        .and_then([&] { return await<std::string>([&](auto done) { channel_.receive(done); }); })
        .and_then([](const std::string& bytes) -> Result<Reply::Kind> {
          Reply reply;
          if (!reply.ParseFromString(bytes)) return fail("its reply makes no sense");
          if (reply.kind() == Reply::REFUSED) return fail("it refuses: {}", reply.why());
          return reply.kind();
        })
        .map_error([&](const Error& error) {
          return Error{fmt::format("the archive at {}: {}", address_, error.message)};
        });
  }

 private:
  // Starts something on the loop, and runs the loop until that is done.
  template <typename T>
  Result<T> await(const auto& start) {
    Result<T> outcome = fail("the robot is shutting down");
    if (stop_.stop_requested()) return outcome;
    start([&](Result<T> result) {
      outcome = std::move(result);
      loop_.stop();
    });
    loop_.run();
    return outcome;
  }

  Result<> connect() {
    if (lookup_) return {};
    return await<std::vector<io::Address>>(
               [&](auto done) { lookup_.emplace(loop_, address_, done); })
        .and_then([&](const std::vector<io::Address>& addresses) {
          return await<void>([&](auto done) { channel_.dial(addresses, key_, done); });
        });
  }

  Result<> pace(std::size_t bytes) {
    std::optional<io::Timer> timer;
    return await<void>(
               [&](auto done) { timer.emplace(loop_, [done] { done({}); }).set(next_send_); })
        .map([&] {
          next_send_ =
              loop_.clock().now() + from_seconds(static_cast<double>(bytes) / bytes_per_s_);
        });
  }

  std::string address_;
  io::NodeKey key_;
  double bytes_per_s_;
  io::Loop loop_;
  std::stop_callback<std::function<void()>> on_stop_;
  std::stop_token stop_;
  std::optional<io::Lookup> lookup_;
  TlsChannel channel_{loop_};
  Instant next_send_ = loop_.clock().now();
};

}  // namespace

std::unique_ptr<Link> make_link(std::string address, const io::NodeKey& key, double bytes_per_s,
                                const std::stop_token& stop) {
  return std::make_unique<TlsLink>(std::move(address), key, bytes_per_s, stop);
}

}  // namespace leash::retention
