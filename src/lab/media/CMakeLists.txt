leash_library(media leash_world)
