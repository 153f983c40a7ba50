#include "host/robot/threads/refused_priority.h"

#include <fmt/format.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/resource.h>

#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <vector>

#include "host/robot/threads/real_time.h"

namespace leash::host {
namespace {

// What follows the first `mark` in the file, on its line.
std::string text_after(const std::filesystem::path& file, std::string_view mark) {
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) {
    const std::size_t at = line.find(mark);
    if (at != std::string::npos) return line.substr(at + mark.size());
  }
  return {};
}

// In a user namespace, the capability counts for nothing here.
bool may_pass_limits() {
  const std::uint64_t capabilities =
      std::strtoull(text_after("/proc/thread-self/status", "CapEff:").c_str(), nullptr, 16);
  return (capabilities >> CAP_SYS_NICE & 1) != 0 &&
         text_after("/proc/self/uid_map", "").ends_with(" 4294967295");
}

std::string find_empty_budget() {
  const std::string group =
      text_after("/proc/self/cgroup", ":cpu:") + text_after("/proc/self/cgroup", ":cpu,cpuacct:");
  for (const std::string& folder : {group, std::string()}) {  // A container's own is at the top.
    const std::string file =
        std::filesystem::path("/sys/fs/cgroup/cpu" + folder) / "cpu.rt_runtime_us";
    const std::string budget = text_after(file, "");
    if (!budget.empty()) return budget == "0" ? file : "";
  }
  return {};
}

}  // namespace

PriorityRules read_priority_rules() {
  rlimit limit{};
  getrlimit(RLIMIT_RTPRIO, &limit);
  // The kernel calls this priority invalid before it asks about rights. A filter answers earlier.
  constexpr sched_param kInvalid{};
  const bool filtered = sched_setscheduler(0, SCHED_FIFO, &kInvalid) != 0 && errno != EINVAL;
  return {.over_limit = limit.rlim_cur < kUrgentPriority && !may_pass_limits(),
          .filtered = filtered,
          .empty_budget = find_empty_budget()};
}

std::string explain_refused_priority(const PriorityRules& rules) {
  std::vector<std::string> causes;
  if (rules.over_limit) {
    causes.push_back(
        fmt::format("allow priority {} with LimitRTPRIO or `ulimit -r`", kUrgentPriority));
  }
  if (rules.filtered) {
    causes.emplace_back(
        "a filter of system calls forbids it, so set RestrictRealtime=no in the unit, or mend the "
        "container's seccomp profile");
  }
  if (!rules.empty_budget.empty()) {
    causes.push_back(
        fmt::format("the kernel has RT_GROUP_SCHED and {} is 0, so give that group and its parents "
                    "a budget, as Docker's --cpu-rt-runtime does",
                    rules.empty_budget));
  }
  // Version 2 of control groups shows no budget.
  if (causes.empty()) {
    causes.emplace_back(
        "its limits allow it, so either the kernel has RT_GROUP_SCHED, which `sysctl "
        "kernel.sched_rt_runtime_us=-1` mends, or a security module forbids it");
  }
  return fmt::format(
      "the motor loop has no real-time priority, so a busy computer can make it miss ticks; {}",
      fmt::join(causes, "; also, "));
}

}  // namespace leash::host
