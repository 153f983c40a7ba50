#include "host/console.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace leash::host {
namespace {

spdlog::logger& console() {
  static spdlog::logger logger("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  return logger;
}

}  // namespace

void inform(const std::string& sentence) { console().info("{}", sentence); }

void warn(const std::string& sentence) { console().warn("{}", sentence); }

}  // namespace leash::host
