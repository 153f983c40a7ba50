// The archive's side of a clip's transfer, which may take many conversations.
#pragma once

#include "retention/transfer.h"

namespace leash::archive {

// For an offer with a clip's name. The file gets that name only once it is whole and durable.
Result<retention::Reply::Kind> take_clip(io::Disk& disk, const retention::Offer& offer);

}  // namespace leash::archive
