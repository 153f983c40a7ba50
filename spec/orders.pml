/* Operators' orders among three relays, a server and a robot. See docs/orders.md for the promises,
 * and src/relay/orders for the code.
 *
 * A book is a number: nothing, an earlier order that was lifted, the order under test, or its lift.
 * Merging takes the higher. Any step may fail to happen, which is a loss or a partition, and any
 * book that a relay ever had may arrive anywhere later, which is a delay, a replay or a restore.
 * The server's and the robot's books may be any at all. Relays restart at any time,
 * and one of them has its disk wiped or restored.
 *
 * tools/checks/spin verifies this, and that each switch below breaks an assertion.
 *   WITNESS         a robot does drive under a confirmed limit, after a disk was lost
 *   NO_SECOND_DISK  one relay's disk confirms an order
 *   NO_MERGE        a book that arrives takes the place of the node's own
 *   NO_SEAL         a relay believes whatever book a robot gives it
 *   NO_CATCH_UP     a relay steers as soon as it starts
 *   NO_SURE_PEER    any one peer will do to catch up from
 *   NO_SERVERS_BOOK a relay uses a server that knows more than it does
 *   NO_WITHHOLDING  a relay leaves a hold to the robot
 *   NO_RECEIPT      a relay plans for a robot that has not confirmed its orders
 */
#define RELAYS 3
#define EMPTY 0
#define PAST 1
#define GIVEN 2
#define LIFTED 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define PEERS(r) (((1 << RELAYS) - 1) & ~(1 << (r)))

bool strict;     /* catch_up = "relays" */

bool sure[RELAYS], began_here[RELAYS];
byte book[RELAYS], disk[RELAYS], heard[RELAYS];

/* No node can see these. */
byte spoken;        /* By the operator. */
byte confirmed;     /* To the operator. */
byte owed;          /* What was confirmed when relay 0 started. The relays are all alike. */
bool cut_off;       /* A relay that was running missed a confirmed word, and the command named it. */
bool lost;          /* A relay's disk has been. */

#ifdef NO_CATCH_UP
#define STEERS(r) true
#else
#define STEERS(r) (sure[r] || (!strict && (book[r] == EMPTY || began_here[r])))
#endif

/* Only a lift ends an order, and nothing brings a lifted one back. */
inline take(own, other) {
#ifdef NO_MERGE
  assert(other >= own);
#endif
  own = MAX(own, other);
  assert(own <= spoken)
}

inline hear_peer(r, p) {
  take(book[r], book[p]);
  heard[r] = heard[r] | (1 << p);
#ifdef NO_SURE_PEER
  sure[r] = true;
#endif
  sure[r] = sure[r] || sure[p] || heard[r] == PEERS(r);
  heard[r] = (sure[r] || !strict -> 0 : heard[r]);  /* By default it gets there anyway. */
  began_here[r] = began_here[r] && !sure[r]
}

inline restart(r) {
  book[r] = disk[r]; sure[r] = false; began_here[r] = false; heard[r] = 0;
  owed = (r == 0 -> confirmed : owed)
}

#ifdef NO_SERVERS_BOOK
#define HAS_SLOT(r) true
#else
#define HAS_SLOT(r) (server <= book[r])
#endif
#ifdef NO_WITHHOLDING
#define HELD(r) false
#else
#define HELD(r) (is_hold && book[r] == GIVEN)
#endif
#ifdef NO_RECEIPT
#define UNTOLD(r) false
#else
#define UNTOLD(r) (!old_robot && book[r] == GIVEN && robot < GIVEN)
#endif

inline plan(r, is_hold, old_robot, robot) {
  if
  :: !HAS_SLOT(r) || HELD(r) || UNTOLD(r)
  :: else ->
    /* It has caught up. By default that rests on a server which has kept the book. */
    assert(book[r] >= owed || (server < owed && (!strict || cut_off)));
    /* A held robot gets no plan, and any other has its orders first. */
    assert(book[r] != GIVEN || (!is_hold && (old_robot || robot >= GIVEN)));
#ifdef WITNESS
    assert(!(lost && owed == GIVEN && book[r] == GIVEN && !old_robot));
#endif
  fi
}

proctype relay(byte r) {
  byte a = (r + 1) % RELAYS, b = (r + 2) % RELAYS, server;
end:
  do
  :: d_step { restart(r) }
  :: d_step { !lost && disk[r] > EMPTY -> lost = true; disk[r] = EMPTY; restart(r) }
  :: d_step { !lost && disk[r] > PAST -> lost = true; disk[r] = PAST; restart(r) }
  :: d_step { !lost && disk[r] > GIVEN -> lost = true; disk[r] = GIVEN; restart(r) }
  :: d_step { disk[r] = book[r] }
  :: d_step { spoken > EMPTY && (spoken == GIVEN || STEERS(r)) ->
              began_here[r] = began_here[r] || (book[r] == EMPTY && !strict && !sure[r]);
              take(book[r], spoken) }
  :: d_step { book[r] < spoken -> take(book[r], book[r] + 1) }
  :: d_step { book[r] > EMPTY -> take(book[r], book[r] - 1) }
  :: d_step { hear_peer(r, a) }
  :: d_step { hear_peer(r, b) }
#ifdef NO_SEAL
  :: d_step { take(book[r], LIFTED) }
#endif
  /* The wait for witnesses is over. The code also asks for one that has had a sure relay's book. */
  :: d_step { !strict -> sure[r] = true; began_here[r] = false }
  /* The order is a hold or a limit. The robot is of 0.4.0, or lacks the order, or has it. */
  :: d_step { r == 0 && STEERS(r) ->
            for (server : EMPTY .. spoken) {
              plan(r, true, true, EMPTY); plan(r, true, false, PAST); plan(r, true, false, GIVEN);
              plan(r, false, true, EMPTY); plan(r, false, false, PAST); plan(r, false, false, GIVEN)
            };
            server = EMPTY }
  od
}

#define SAVED(r) (disk[r] >= spoken)
#define MISSED(r) ((sure[r] || heard[r]) && book[r] < spoken)
#ifdef NO_SECOND_DISK
#define DISKS 1
#else
#define DISKS 2
#endif

init {
  atomic {
    if :: strict = true :: skip fi;
    run relay(0); run relay(1); run relay(2)
  }
end:
  do
  :: d_step { spoken < LIFTED -> spoken++ }
  :: d_step { confirmed < spoken && SAVED(0) + SAVED(1) + SAVED(2) >= DISKS ->
              confirmed = spoken;
              cut_off = strict && (cut_off || MISSED(0) || MISSED(1) || MISSED(2)) }
  /* A confirmed word outlasts one disk, and a restart of every relay. */
  :: assert(MAX(disk[0], MAX(disk[1], disk[2])) >= confirmed)
  od
}
