// Passes a failure on to the caller, as Rust's `?` does.
#pragma once

#include <type_traits>

#include "base/result.h"

namespace leash {

template <typename T>
T take_value(Result<T>& result) {
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

}  // namespace leash

// The value of a Result. If it has an Error, the enclosing function returns that instead.
#define TRY(...)                                                 \
  ({                                                             \
    auto tried = (__VA_ARGS__);                                  \
    if (!tried) return tl::unexpected(std::move(tried).error()); \
    ::leash::take_value(tried);                                  \
  })
