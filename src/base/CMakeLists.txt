leash_library(base leash_guard tl::expected fmt::fmt)
