leash_library(relay leash_wire leash_orders)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp */*.h)
target_sources(leash_relay PRIVATE ${parts})
