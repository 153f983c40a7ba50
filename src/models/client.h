// One connection to a model. Every call blocks, for a bounded time, and ends early on `stop`.
#pragma once

#include <fmt/format.h>

#include <atomic>
#include <memory>
#include <random>
#include <stop_token>
#include <string>

#include "models/config.h"
#include "models/tensor.h"
#include "server/model.h"

namespace leash::models {

inline constexpr std::size_t kMaxReplyBytes = 16 * 1024 * 1024;

struct Reply {
  Result<Tensors> outputs;  // An error here: the model declined this call, and can take another.
  std::string version;      // Empty if the model reports none.
  server::Failure::Kind failure = server::Failure::kFault;
  Duration held{};    // Since the model gave it.
  Duration served{};  // It says that it had the whole request for so long. Zero: it does not say.
  bool names_version = false;  // Otherwise `version` is from the connection's metadata.
  bool names_request = false;
  std::string model;  // As a KServe reply names it.

  [[nodiscard]] bool blames_inputs() const {
    return failure == server::Failure::kError || failure == server::Failure::kRejected;
  }
};

// The process at the other end of a connection, as it describes itself.
struct Replica {
  std::string id;
  int width = 0;  // The calls that it runs at once. Zero: it does not say.
};

// After any error, a Client must be thrown away: the model may still be at work, and its answer
// must never meet the next request.
class Client {
 public:
  virtual ~Client() = default;

  // A `budget` above zero lets the model drop a request that it has not started by then.
  virtual Result<Reply> infer(const Tensors& inputs, Duration timeout, Duration budget) = 0;
  // Keeps an idle connection open, and notices when it is not.
  virtual Result<> probe() = 0;
  // The next call makes a new connection.
  virtual void hang_up() = 0;
  // The next call will be this connection's last, so its successor can be made meanwhile.
  virtual void open_ahead() {}
  // Makes that connection now, if that saves the call any time.
  virtual Result<> prepare() { return {}; }
  // As kserve::compare_inputs, with those that the model declares.
  virtual Result<std::string> compare_with_declared(const Tensors& /*inputs*/) { return ""; }
  [[nodiscard]] virtual Replica replica() const { return {}; }
};

// No other call, on any connection or server, has this id.
inline std::string unique_id() {
  static const std::uint64_t process = [] {
    std::random_device device;
    return std::uniform_int_distribution<std::uint64_t>()(device);
  }();
  static std::atomic<std::uint64_t> calls = 0;
  return fmt::format("{:016x}-{}", process, ++calls);
}

// A model's complaint, quoted. Some name the cause first and some last, around a dump of the input.
inline std::string excerpt(std::string_view text) {
  constexpr std::size_t kEndBytes = 200;
  if (text.size() <= 2 * kEndBytes) return fmt::format("{:?}", text);
  return fmt::format("{:?} ... {:?}", text.substr(0, kEndBytes),
                     text.substr(text.size() - kEndBytes));
}

// `config` must outlive the Client, which connects when it is first used.
std::unique_ptr<Client> openpi_client(const Config& config, const std::stop_token& stop);
std::unique_ptr<Client> kserve_client(const Config& config, const std::stop_token& stop);
std::unique_ptr<Client> groot_client(const Config& config, const std::stop_token& stop);

inline std::unique_ptr<Client> make_client(const Config& config, const std::stop_token& stop) {
  if (config.url.protocol == Protocol::kGroot) return groot_client(config, stop);
  return (config.url.protocol == Protocol::kOpenpi ? openpi_client : kserve_client)(config, stop);
}

}  // namespace leash::models
