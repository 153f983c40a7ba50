// A revocation is never undone, so a keyring that lacks one is an older copy, or was cut short.
// Whatever reads a keyring notes its revocations in KEYRING.revoked, which holds no secret. That
// file is beside the keyring, or in $STATE_DIRECTORY for a systemd service.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "io/keys.h"
#include "io/warnings.h"

namespace leash::io {

// Refuses `keyring`, read from `file`, unless it has every revocation that was noted for that file
// or is in `in_use`. Those of another cluster, with no secret in common, do not count. `warn`,
// which may be empty, is told if new ones cannot be noted.
Result<> check_revocations(const std::filesystem::path& file, const Keyring& keyring,
                           const Keyring& in_use, const Warn& warn);

}  // namespace leash::io
