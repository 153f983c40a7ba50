#include "models/identity.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/try.h"
#include "wire/network.h"

namespace leash::models {
namespace {

// Such as "1", "v2" or "1.0.3": it counts one model's versions, and unrelated models share it.
bool is_only_a_count(std::string_view version) {
  constexpr std::size_t kMaxDigits = 3;
  if (version.starts_with('v')) version.remove_prefix(1);
  return version.find_first_not_of("0123456789.") == std::string_view::npos &&
         version.substr(0, version.find('.')).size() <= kMaxDigits;
}

Result<wire::ModelVersion> version_of(const Config& config, const Reply& reply) {
  wire::ModelVersion version;
  const std::string& own = reply.version.empty() ? config.version : reply.version;
  // A gateway has sent the call to another model, for which the config's names do not hold.
  const bool is_another = !reply.model.empty() && reply.model != config.url.model;
  if (is_another && !own.empty() && is_only_a_count(reply.version)) {
    version.set_name(reply.model + "/" + own);
  } else if (reply.version.empty()) {
    version.set_name(config.version);
  } else if (const std::string& name = config.version.empty() ? config.url.model : config.version;
             is_only_a_count(reply.version) && !name.empty() && name != reply.version) {
    version.set_name(name + "/" + reply.version);
  } else {
    version.set_name(reply.version);
    version.set_reported(true);
  }
  if (version.name().empty()) {
    return fail(
        "the model reports no version, and each plan is logged with one: set model.version");
  }
  if (version.name().size() > wire::kMaxNameBytes) {
    return fail("the model's version is longer than {} bytes", wire::kMaxNameBytes);
  }
  return version;
}

tl::unexpected<Error> refuse(const Config& config, Unnamed lacking) {
  std::vector<std::string> mends;
  if (lacking.has(Unnamed::kRequest)) {
    mends.push_back(fmt::format("its request's {}", quote_name(config.echo.name)));
  }
  if (lacking.has(Unnamed::kVersion)) mends.emplace_back(R"(its "model_version")");
  if (lacking.has(Unnamed::kLoad)) {
    mends.push_back(
        fmt::format("a {:?} that it draws whenever it loads weights, for batches", kLoadName));
  }
  return fail(
      "the model's reply does not name its {}. Serve the model with leash.serve, or have it put in "
      "each reply {}. If it cannot be changed, set model.cannot_name = {}; docs/models.md gives "
      "the risks",
      fmt::join(lacking.words(), " or "), fmt::join(mends, ", and "),
      Unnamed{lacking.bits | config.cannot_name.bits}.words());
}

}  // namespace

Result<std::string> label_in(const Tensors& message, std::string_view name) {
  std::string label;
  for (const Tensor& tensor : message) {
    if (!is_under(tensor.name, name)) continue;
    const std::vector texts = texts_of(tensor);
    if (texts.empty() || tensor.name != name ||
        std::ranges::count(texts, texts.front()) != std::ssize(texts)) {
      return fail("the model's {:?} is not one text or number: have it send one", name);
    }
    label = texts.front();
  }
  return label;
}

Result<wire::ModelVersion> identify(const Config& config, const Reply& reply) {
  const bool needs_load = config.max_batch > 1;
  std::string load = needs_load ? TRY(label_in(*reply.outputs, kLoadName)) : "";
  const std::uint32_t unnamed = (reply.names_request ? 0 : Unnamed::kRequest) |
                                (reply.names_version ? 0 : Unnamed::kVersion) |
                                (needs_load && load.empty() ? Unnamed::kLoad : 0);
  if (const Unnamed lacking{unnamed & ~config.cannot_name.bits}; lacking.bits != 0) {
    return refuse(config, lacking);
  }
  if (load.size() > wire::kMaxNameBytes) {
    return fail("the model's {:?} is longer than {} bytes", kLoadName, wire::kMaxNameBytes);
  }
  wire::ModelVersion version = TRY(version_of(config, reply));
  version.set_excused(unnamed);
  version.set_load(std::move(load));
  return version;
}

}  // namespace leash::models
