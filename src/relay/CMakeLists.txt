leash_library(relay leash_wire)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp */*.h)
target_sources(leash_relay PRIVATE ${parts})
