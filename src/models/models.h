// Real models, over openpi's websocket protocol, KServe v2 or GR00T's ZeroMQ.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "config/document.h"
#include "io/loop.h"
#include "models/config.h"
#include "models/preview.h"
#include "server/model.h"

namespace leash::models {

class EarlyInputs;

Config read_config(config::Table model);

// Keeps one connection and one thread for each slot, and calls its listener on `loop`. A model that
// is down is no error: it becomes ready when it can. Destroy it on the loop's thread, or while the
// loop is not running. With no `early`, it has a decoder of its own.
std::unique_ptr<server::Model> connect(const Config& config, int slots, io::Loop& loop,
                                       std::shared_ptr<EarlyInputs> early = {});
// Likewise, for each of the config's GPUs.
std::vector<std::unique_ptr<server::Model>> connect_each(const Config& config, int slots,
                                                         io::Loop& loop);

// Calls the model, and tells what went in and came out, or what does not match. It refuses one that
// takes `slowest` or more. The frame's way there and the plan's way back need the rest of a budget.
Result<std::string> check(const Config& config, const Preview& wanted = {},
                          Duration slowest = server::kLongestBudget - 25ms);

// The median milliseconds of some sizes of batch, as `leash capacity --curve` takes them. They
// include the decoding and the way to the model and back, during which a slot is taken too.
Result<std::string> time_batches(const Config& config);

}  // namespace leash::models
