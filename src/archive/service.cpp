#include "archive/service.h"

#include "retention/channel.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <list>
#include <optional>
#include <unordered_map>

#include "archive/bucket/mirror.h"
#include "archive/intake.h"
#include "base/try.h"
#include "host/common_config.h"
#include "io/disk/descriptor.h"
#include "io/disk/durability.h"
#include "io/disk/posix_disk.h"
#include "keys/key_files.h"
#include "log/images/clips.h"
#include "log/read/folders.h"

namespace leash::archive {
namespace {

constexpr std::size_t kDescriptorsOfASession = 3;
// Beside a socket for each site.
constexpr std::size_t kOtherDescriptors = 64;
constexpr std::size_t kBucketsDescriptors = 4 * (Mirror::kCallers + Mirror::kSweepers + 1);
// They mostly wait for syncs, of which a disk does many at once.
constexpr std::size_t kDiskThreads = 64;
constexpr int kCallersAtOnce = 64;
// What a file takes on the disk however small it is.
constexpr std::uint64_t kBytesPerOffer = 4096;
// An archive that has just started has yet to hear a relay. A robot that it refused for that would
// not call again for some time, so it is kept waiting.
constexpr Duration kFirstWordWithin = 1s;

struct Connection {
  Connection(io::Loop& loop, io::tcp::socket socket) : channel(loop, std::move(socket)) {}

  void close() {
    closed = true;
    channel.close();
  }

  retention::TlsChannel channel;
  io::Claim claim;
  std::filesystem::path folder;
  Mirror::Visit visit;
  bool proven = false;
  std::string site;  // Empty if its keyring names none.
  bool closed = false;
  std::unique_ptr<io::Disk> disk;
  std::optional<Intake> intake;
  std::optional<io::Timer> pause;
};

}  // namespace

ServiceConfig read_service_config(config::Table root) {
  ServiceConfig config;
  config.folder = root.folder("folder", R"("/var/lib/leash-archive")");
  config.is_pretend = host::read_is_pretend(root);
  config.listen = host::read_address(root, "listen", config.listen);
  config.keyring_file = root.path("keyring");
  if (std::error_code no_such; is_directory(config.keyring_file, no_such)) {
    const auto region = io::read_keyrings(config.keyring_file, io::read_keyring_to_start);
    if (!region) root.refuse("keyring", region.error().message);
    if (root.has("relays"))
      root.refuse("relays", "each site's keyring names its own; remove this line");
    config.region = region.value_or(config.region);
  } else {
    config.keyring = host::read_keyring(root);
    config.relays = config.keyring.hubs;
    if (config.relays.empty() || root.has("relays")) config.relays = host::read_relays(root);
  }
  const double gb = static_cast<double>(config.bytes_per_robot_day) / 1e9;
  config.bytes_per_robot_day =
      static_cast<std::uint64_t>(1e9 * root.number("max_gb_per_robot_day", gb, {1, 1e6}));
  config.bucket = read_bucket(root);
  return config;
}

std::shared_ptr<Bucket> read_only_bucket(config::Table root) {
  for (const char* key :
       {"folder", "hardware", "listen", "keyring", "relays", "max_gb_per_robot_day"})
    root.has(key);
  root.require("bucket", R"({ url = "https://s3.example/BUCKET" })");
  return read_bucket(root);
}

// A session always waits for exactly one thing, the network, a disk thread or its pause, and ends
// only when that has answered.
class Service::Sessions {
 public:
  Sessions(io::Loop& loop, ServiceConfig config, Vouch vouch, io::Warn warn)
      : loop_(loop),
        config_(std::move(config)),
        vouch_(std::move(vouch)),
        warnings_(std::move(warn)) {}

  Result<std::uint16_t> start() try {
    root_ = TRY(io::make_disk(config_.folder));
    volume_.emplace(config_.folder);
    close_old_folders(config_.folder);
    io::listen(acceptor_, TRY(io::resolve_address(config_.listen)));
    if (config_.bucket) {
      mirror_.emplace(
          *config_.bucket, *root_, config_.folder, config_.bucket_limits,
          [this](const std::string& what) { loop_.post([this, what] { warn(what); }); });
    }
    retention::fit_tunnels(acceptor_.native_handle());
    acceptor_.non_blocking(true);
    io::accept_each(acceptor_, [this](io::tcp::socket first) { greet_all(std::move(first)); });
    return acceptor_.local_endpoint().port();
  } catch (const boost::system::system_error& error) {
    return fail("cannot listen on {}: {}", config_.listen, error.code().message());
  }

  void set_keyring(io::Keyring keyring) { config_.keyring = std::move(keyring); }
  void set_region(io::Region region) { config_.region = std::move(region); }

 private:
  using Handle = std::list<Connection>::iterator;

  [[nodiscard]] std::size_t most_sessions() const {
    const std::size_t taken = std::min(descriptors_, config_.region.size() + kOtherDescriptors +
                                                         (mirror_ ? kBucketsDescriptors : 0));
    return std::clamp<std::size_t>((descriptors_ - taken) / kDescriptorsOfASession, 1,
                                   config_.most_sessions);
  }

  // With one caller for each round of a busy loop, the others would time out.
  void greet_all(io::tcp::socket socket) {
    boost::system::error_code no_more;
    for (int greeted = 1; !no_more; ++greeted) {
      greet(std::move(socket));
      if (greeted == kCallersAtOnce) return;
      socket = acceptor_.accept(no_more);
    }
  }

  void greet(io::tcp::socket socket) {
    if (sessions_.size() >= most_sessions()) {
      // Strangers who only connect must not keep robots out. A robot turned away calls again.
      const auto stranger = std::ranges::find_if(
          sessions_, [](const Connection& one) { return !one.proven && !one.closed; });
      if (stranger == sessions_.end())
        return warn(
            fmt::format("it is full with {} robots, so others call again", most_sessions()));
      stranger->close();
    }
    boost::system::error_code gone;
    const std::string host = socket.remote_endpoint(gone).address().to_string();
    const auto session = sessions_.emplace(sessions_.end(), loop_, std::move(socket));
    session->channel.answer(
        [this, session](std::string_view text) -> Result<io::Secret> {
          session->claim = TRY(io::parse_claim(text));
          return key_for(session->claim);
        },
        [this, session, host](const Result<>& shaken) {
          if (shaken) return welcome(session);
          const std::string& name = session->claim.identity.name;
          if (!name.empty())
            warn(fmt::format("refused {} at {}: {}", name, host, shaken.error().message));
          sessions_.erase(session);
        });
  }

  [[nodiscard]] Result<io::Secret> key_for(const io::Claim& claim) const {
    if (claim.identity.role != wire::Role::kRobot) return fail("its key is not a robot's");
    return io::derive_key(TRY(io::admit(keyring_for(claim), claim)), claim.identity).key;
  }

  [[nodiscard]] const io::Keyring& keyring_for(const io::Claim& claim) const {
    const io::Keyring* of_site = io::find_site(config_.region, claim);
    return of_site != nullptr ? *of_site : config_.keyring;
  }

  void welcome(Handle session) {
    const std::string& name = session->claim.identity.name;
    // A site's keyring can make a key of any name, so each site has a folder of its own.
    const std::string& customer = session->claim.identity.site;
    const std::string site =
        config_.region.empty() ? customer : keyring_for(session->claim).site.name;
    session->visit.folder = (site.empty() ? "" : site + "/") +
                            folder_name(name.substr(customer.empty() ? 0 : customer.size() + 1)) +
                            "/";
    session->folder = (config_.folder / session->visit.folder).parent_path();
    if (Connection* earlier = std::exchange(proven_[session->folder], &*session)) earlier->close();
    session->proven = true;
    session->site = customer.empty() ? keyring_for(session->claim).site.name : customer;
    listen_to(session);
  }

  void end(Handle session) {
    const auto latest = proven_.find(session->folder);
    if (latest != proven_.end() && latest->second == &*session) proven_.erase(latest);
    sessions_.erase(session);
  }

  void listen_to(Handle session) {
    session->channel.receive([this, session](const Result<std::string>& message) {
      Request request;
      if (!message || !request.ParseFromString(*message)) {
        end(session);
      } else {
        consider(session, std::move(request));
      }
    });
  }

  void consider(Handle session, Request request) {
    if (session->closed) return end(session);
    if (loop_.clock().now() < started_ + kFirstWordWithin && !vouch_(session->claim)) {
      session->pause.emplace(loop_, [this, session, request] { consider(session, request); });
      return session->pause->set(started_ + kFirstWordWithin);
    }
    if (const Result<> allowed = allow(session->claim, request); !allowed) {
      return answer(session, tl::unexpected(allowed.error()));
    }
    if (session->intake && session->intake->gather(request)) return answer(session, Reply::WANTED);
    boost::asio::post(disk_threads_, [this, session, request = std::move(request)] {
      loop_.post([this, session, outcome = serve(*session, request)] { answer(session, outcome); });
    });
  }

  Result<> allow(const io::Claim& claim, const Request& request) {
    TRY(io::admit(keyring_for(claim), claim));
    TRY(vouch_(claim));
    if (loop_.clock().now() >= day_ends_) {
      day_ends_ = loop_.clock().now() + 24h;
      taken_today_.clear();
    }
    std::uint64_t& taken = taken_today_[keyring_for(claim).site.name + " " + claim.identity.name];
    // Clips must not use up what the robot needs for its records.
    if (log::parse_clip({request.offer().name()})) {
      if (2 * taken > config_.bytes_per_robot_day) {
        return fail("it has sent half of max_gb_per_robot_day, and the rest is kept for records");
      }
      taken += request.offer().part().offset() == 0 ? kBytesPerOffer : 0;
      taken += std::max(request.offer().part().bytes().size(), retention::kPieceBytes);
      return {};
    }
    taken += request.offer().sha256().empty() ? request.piece().size() : kBytesPerOffer;
    if (request.offer().has_part()) taken += kBytesPerOffer + request.offer().part().bytes().size();
    if (taken > config_.bytes_per_robot_day) return fail("it has sent max_gb_per_robot_day");
    return {};
  }

  // On a disk thread.
  Result<Reply::Kind> serve(Connection& session, const Request& request) {
    if (!mirror_) return take(session, request);
    return mirror_->serve(session.visit, request, [&](Confirmed& confirmed) {
      if (session.intake) session.intake->forget_manifest();
      Result<Reply::Kind> kind = take(session, request);
      if (kind == Reply::CONFIRMED) confirmed = session.intake->confirmed();
      return kind;
    });
  }

  Result<Reply::Kind> take(Connection& session, const Request& request) {
    if (session.intake) return session.intake->take(request);
    const std::string& name = session.claim.identity.name;
    const std::filesystem::path& folder = session.folder;
    TRY(volume_->check_mounted());
    std::error_code error;
    const bool is_new = !exists(folder, error) && !error;
    if (is_new) TRY(root_->settle("."));  // The archive's own folder may have gone too.
    // A question makes no folder: if the call ended there, it would look as if all were deleted.
    if (only_asks(request) && is_new) return Reply::WANTED;
    session.disk = TRY(io::make_disk(folder));
    log::note_site(*session.disk, session.site);
    const auto tell = [this, name, within = session.visit.folder](const std::string& what) {
      if (mirror_) mirror_->sweep_soon(within);  // It may have kept a file that nobody offers.
      loop_.post([this, sentence = name + ": " + what] { warn(sentence); });
    };
    return session.intake.emplace(*session.disk, tell).take(request);
  }

  void answer(Handle session, const Result<Reply::Kind>& outcome) {
    Reply reply;
    reply.set_kind(outcome.value_or(Reply::REFUSED));
    reply.set_crowded(2 * proven_.size() > most_sessions());
    reply.set_bucket_fails(mirror_ && mirror_->fails(session->visit.folder));
    if (!outcome) {
      reply.set_why(outcome.error().message);
      warn(fmt::format("refused {}: {}", session->claim.identity.name, reply.why()));
    }
    session->channel.send(reply.SerializeAsString(),
                          [this, session, goes_on = outcome.has_value()](const Result<>& sent) {
                            if (sent && goes_on) return listen_to(session);
                            end(session);
                          });
  }

  void warn(const std::string& sentence) { warnings_.say(loop_.clock().now(), sentence); }

  io::Loop& loop_;
  ServiceConfig config_;
  const std::size_t descriptors_ = io::allow_most_descriptors();
  Vouch vouch_;
  const Instant started_ = loop_.clock().now();
  io::Warnings warnings_;
  std::unique_ptr<io::Disk> root_;  // Held, so that a second archive cannot start on it.
  std::optional<io::Volume> volume_;
  std::unordered_map<std::string, Connection*> proven_;  // The latest for each folder.
  std::unordered_map<std::string, std::uint64_t> taken_today_;
  Instant day_ends_ = Instant::min();
  std::list<Connection> sessions_;  // Oldest first.
  io::tcp::acceptor acceptor_{loop_.context()};
  std::optional<Mirror> mirror_;
  // Last, so that they end first.
  boost::asio::thread_pool disk_threads_{kDiskThreads + (config_.bucket ? Mirror::kCallers : 0)};
};

Service::Service(io::Loop& loop, ServiceConfig config, Vouch vouch, io::Warn warn)
    : sessions_(
          std::make_unique<Sessions>(loop, std::move(config), std::move(vouch), std::move(warn))) {}
Service::~Service() = default;

Result<std::uint16_t> Service::start() { return sessions_->start(); }
void Service::set_keyring(io::Keyring keyring) { sessions_->set_keyring(std::move(keyring)); }
void Service::set_region(io::Region region) { sessions_->set_region(std::move(region)); }

}  // namespace leash::archive
