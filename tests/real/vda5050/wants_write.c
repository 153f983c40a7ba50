// Preloaded, it answers as libmosquitto does in a TLS handshake, from 2.0.15 on.
#include <stdbool.h>

bool mosquitto_want_write(void* client) { return client != 0; }
