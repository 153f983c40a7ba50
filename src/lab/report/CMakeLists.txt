leash_library(report leash_audit)
