#include "retention/link.h"

#include <optional>

#include "base/try.h"
#include "io/net/lookup.h"
#include "retention/channel.h"

namespace leash::retention {
namespace {

class TlsLink final : public ArchiveLink {
 public:
  TlsLink(std::string address, io::NodeKey key, double bytes_per_s, const std::stop_token& stop,
          Duration patience, std::vector<std::string> interfaces)
      : address_(std::move(address)),
        interfaces_(std::move(interfaces)),
        key_(std::move(key)),
        bytes_per_s_(bytes_per_s),
        on_stop_(stop, [this] { loop_.stop(); }),
        stop_(stop),
        channel_(loop_, io::tcp::socket(loop_.context()), patience) {}

  Result<Reply::Kind> ask(const Request& request) override {
    return exchange(request.SerializeAsString()).map_error([&](const Error& error) {
      has_failed_ = true;
      return Error{fmt::format("the archive at {}: {}", address_, error.message)};
    });
  }
  [[nodiscard]] bool has_failed() const override { return has_failed_; }
  [[nodiscard]] Reply last_reply() const override { return last_reply_; }

 private:
  // Starts something on the loop, and runs the loop until that is done.
  template <typename T = void>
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

  // By every way that frames may take. The routes most likely chose the first interface already.
  Result<> reach(std::span<const io::Address> addresses) {
    std::vector<std::string> interfaces{""};
    interfaces.insert(interfaces.end(), interfaces_.rbegin(), interfaces_.rend());
    Result<> first_failure;
    for (const bool is_marked : {true, false}) {
      for (const std::string& interface : interfaces) {
        for (const io::Address& address : addresses) {
          const Way way{interface, is_marked, bytes_per_s_};
          const Result<> connected =
              await([&](auto done) { channel_.connect(address, done, way); });
          if (connected) return {};
          if (first_failure) first_failure = connected;
        }
      }
    }
    return first_failure;
  }

  Result<> connect() {
    const auto look_up = [&](auto done) {
      lookup_.emplace(address_, [this, done](const io::Lookup::Answer& answer) {
        loop_.post([done, answer] { done(answer); });
      });
    };
    const auto addresses = TRY(await<std::vector<io::Address>>(look_up));
    TRY(reach(addresses));
    const Result<> proven = await([&](auto done) { channel_.prove(key_, done); });
    if (proven) return {};
    return fail(
        "the handshake failed ({}); its own log says whether it is full. If not, check that its "
        "keyring issued this robot's key, and has not revoked it",
        proven.error().message);
  }

  Result<Reply::Kind> exchange(const std::string& message) {
    if (!lookup_) TRY(connect());
    std::optional<io::Timer> pace;
    TRY(await([&](auto done) { pace.emplace(loop_, [done] { done({}); }).set(next_send_); }));
    next_send_ =
        loop_.clock().now() + from_seconds(static_cast<double>(message.size()) / bytes_per_s_);
    TRY(await([&](auto done) { channel_.send(message, done); }));
    const std::string bytes = TRY(await<std::string>([&](auto done) { channel_.receive(done); }));
    Reply reply;
    if (!reply.ParseFromString(bytes)) return fail("its reply makes no sense");
    if (reply.kind() == Reply::REFUSED) return fail("it refuses: {}", reply.why());
    last_reply_ = reply;
    return reply.kind();
  }

  std::string address_;
  std::vector<std::string> interfaces_;
  io::NodeKey key_;
  double bytes_per_s_;
  bool has_failed_ = false;
  Reply last_reply_;
  io::Loop loop_;
  std::stop_callback<std::function<void()>> on_stop_;
  std::stop_token stop_;
  std::optional<io::Lookup> lookup_;
  TlsChannel channel_;
  Instant next_send_ = loop_.clock().now();
};

}  // namespace

Result<bool> find_unlisted(ArchiveLink& archive, std::span<const io::FileInfo> files,
                           const std::function<Result<bool>(const io::FileInfo&)>& on_unlisted) {
  constexpr std::size_t kFilesPerQuestion = kPieceBytes / 64;
  if (files.empty()) return true;
  if (files.size() <= kFilesPerQuestion) {
    Request question = offer_of(files.front());
    for (const io::FileInfo& file : files.subspan(1)) {
      Offer::File& other = *question.mutable_offer()->add_others();
      other.set_name(file.name);
      other.set_bytes(file.bytes);
    }
    if (TRY(archive.ask(question)) == Reply::LISTED) return true;
  }
  if (files.size() == 1) return on_unlisted(files.front());
  if (!TRY(find_unlisted(archive, files.first(files.size() / 2), on_unlisted))) return false;
  return find_unlisted(archive, files.subspan(files.size() / 2), on_unlisted);
}

std::unique_ptr<ArchiveLink> make_link(std::string address, const io::NodeKey& key,
                                       double bytes_per_s, const std::stop_token& stop,
                                       Duration patience, std::vector<std::string> interfaces) {
  return std::make_unique<TlsLink>(std::move(address), key, bytes_per_s, stop, patience,
                                   std::move(interfaces));
}

}  // namespace leash::retention
