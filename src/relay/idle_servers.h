// The servers that could take a request now. A search looks at a few, however large the pool is.
#pragma once

#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <iterator>

#include "relay/server_link.h"

namespace leash::relay {

class IdleServers {
 public:
  // Call it whenever the server's slots have changed.
  void file(Instant now, ServerLink& server) {
    List* list = server.free(now) > 0 ? &own_ : &spare_;
    if (server.benched) list = server.free(now) > 0 ? &benched_ : &benched_elsewhere_;
    if (server.idle(now) == 0) list = nullptr;
    if (list == server.idle_list && server.idle_hook.is_linked()) return;
    server.idle_hook.unlink();
    server.idle_list = list;
    server.idle_since = now;
    if (list != nullptr) list->push_back(server);
  }

  // Visits those that fell idle last, the very last at the end: first other relays', then its own.
  // The slots that nobody needs thus stay idle, where other relays can find them.
  template <typename Visit>
  void visit_latest(Instant now, Visit visit) {
    for (List* list : {&spare_, &own_}) {
      auto server = list->end();
      for (std::size_t i = 0; i < kSearched && server != list->begin(); ++i) --server;
      for (; server != list->end(); ++server) {
        if (!server->benched && server->idle(now) > 0) visit(*server);
      }
    }
  }

  // These look among those that have been idle longest.
  template <typename Suits>
  ServerLink* find_own(Suits suits) {
    return find(own_, suits);
  }
  template <typename Suits>
  ServerLink* find_benched(Suits suits) {
    ServerLink* own = find(benched_, suits);
    return own != nullptr ? own : find(benched_elsewhere_, suits);
  }

 private:
  static constexpr std::size_t kSearched = 24;

  using List = boost::intrusive::list<
      ServerLink, boost::intrusive::member_hook<ServerLink, IdleHook, &ServerLink::idle_hook>,
      boost::intrusive::constant_time_size<false>>;

  template <typename Suits>
  static ServerLink* find(List& list, Suits suits) {
    auto server = list.begin();
    for (std::size_t i = 0; i < kSearched && server != list.end(); ++i, ++server) {
      if (suits(*server)) return &*server;
    }
    return nullptr;
  }

  List own_;
  List spare_;
  List benched_;
  List benched_elsewhere_;
};

}  // namespace leash::relay
