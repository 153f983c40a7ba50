leash_library(server leash_wire leash_orders)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp */*.h)
target_sources(leash_server PRIVATE ${parts})
