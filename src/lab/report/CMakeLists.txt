leash_library(report leash_audit leash_web)
