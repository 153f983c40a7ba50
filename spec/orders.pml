/* Operators' orders among three relays and a robot, at a site that gives orders. See docs/orders.md
 * for the promises, and src/relay/orders for the code.
 *
 * A book is a number: nothing, the order under test, or its lift. Merging takes the higher. Any
 * step may fail to happen, which is a loss, a partition or a sleep, and any book that a relay ever
 * had may arrive anywhere later, which is a delay, a replay or a robot's or server's copy. The
 * robot's book may be any at all. Relays restart at any time, and any number of them have their
 * disks wiped or restored, so long as one disk is left that has had the confirmed word for as long
 * as an echo lasts.
 *
 * Saves are told one by one, and each is then checked again in the same boot, also one by one.
 * vouching.pml has sites of two to five relays.
 *
 * An echo that a relay counts may end at any step. The relay that gave it knows when it is over.
 * The members are fixed: tests/relay/quorum_test.cpp has those that join and are retired. But relays
 * 0 and 1 may be restored from before relay 2 joined, and learn its name at any later step. A relay
 * steers only by a server that lists all three, and that list may come at any step too.
 *
 * tools/checks/spin verifies this, and that each switch below breaks an assertion.
 *   WITNESS         a robot does drive under a confirmed limit, after a disk was lost
 *   NO_MAJORITY     one relay's disk confirms an order
 *   NO_SETTLING     an order is confirmed while a relay that lacks it still counts an echo
 *   NO_RECHECK      a relay's save counts, though that relay may have restarted since it told of it
 *   NO_MERGE        a book that arrives takes the place of the node's own
 *   NO_SEAL         a relay believes whatever book a robot gives it
 *   NO_CATCH_UP     a relay with an empty book steers as soon as it starts
 *   NO_LAPSE        a relay that hears nobody stays sure
 *   NO_SURE_PEER    a peer that was once sure vouches for a relay that has restarted
 *   NO_UNBROKEN     a relay that was once sure becomes so again beside one that has restarted
 *   NO_LISTS        a relay steers by a server that lists a relay which it has forgotten
 *   NO_ROLL         a relay that has learnt only the name of that relay steers
 *   NO_WITHHOLDING  a relay leaves a hold to the robot
 *   NO_RECEIPT      a relay plans for a robot that has not confirmed its orders
 */
#define RELAYS 3
#define EMPTY 0
#define GIVEN 1
#define LIFTED 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define PEERS(r) (((1 << (RELAYS - forgot[r])) - 1) & ~(1 << (r)))
#define COUNTS(r, p) (echoes[r] & (1 << (p)))

bool sure[RELAYS], was_sure[RELAYS], forgot[RELAYS];
bool short_roll[RELAYS];  /* Its certainty does not rest on relay 2. */
byte book[RELAYS], disk[RELAYS], echoes[RELAYS];
byte told;     /* The relays whose saves of the last word may yet pass the check. */
byte checked;  /* How many have passed it. Once one has, a save that is told comes too late. */

/* No node can see these. */
byte spoken;     /* By the operator. */
byte confirmed;  /* To the operator. */
#ifdef WITNESS
bool lost;       /* Relay 0 has lost its disk. */
#endif

#if defined(NO_LISTS)
#define MISSES_ONE(r) false
#elif defined(NO_ROLL)
#define MISSES_ONE(r) forgot[r]
#else
#define MISSES_ONE(r) (forgot[r] || short_roll[r])
#endif
#ifdef NO_CATCH_UP
#define STEERS(r) (sure[r] || book[r] == EMPTY)
#else
#define STEERS(r) (sure[r] && !MISSES_ONE(r))
#endif
#if defined(NO_SURE_PEER)
#define UNBROKEN(r, p) was_sure[p]
#elif defined(NO_UNBROKEN)
#define UNBROKEN(r, p) was_sure[r]
#else
#define UNBROKEN(r, p) (was_sure[r] && was_sure[p])
#endif

/* Only a lift ends an order, and nothing brings a lifted one back. */
inline take(own, other) {
#ifdef NO_MERGE
  assert(other >= own);
#endif
  own = MAX(own, other);
  assert(own <= spoken)
}

inline count_echo(r, p) {
  take(book[r], book[p]);
  forgot[r] = forgot[r] && forgot[p];
  echoes[r] = echoes[r] | (1 << p);
  short_roll[r] = short_roll[r] && p != 2 && (short_roll[p] || !sure[p]);
  sure[r] = sure[r] || sure[p] || echoes[r] == PEERS(r) || UNBROKEN(r, p);
  was_sure[r] = was_sure[r] || sure[r]
}

inline end_echo(r, p) {
  echoes[r] = echoes[r] & ~(1 << p);
#ifndef NO_LAPSE
  sure[r] = sure[r] && echoes[r] != 0
#endif
}

inline restart(r) {
  book[r] = disk[r]; sure[r] = false; was_sure[r] = false; echoes[r] = 0;
#ifndef NO_RECHECK
  told = told & ~(1 << r);
  checked = (told == 0 -> 0 : checked);
#endif
  short_roll[r] = r != 2
}

#ifdef NO_WITHHOLDING
#define HELD(r) false
#else
#define HELD(r) (is_hold && book[r] == GIVEN)
#endif
#ifdef NO_RECEIPT
#define UNTOLD(r) false
#else
#define UNTOLD(r) (book[r] == GIVEN && robot < GIVEN)
#endif

inline plan(r, is_hold, robot) {
  if
  :: HELD(r) || UNTOLD(r)
  :: else ->
    /* It knows every word that has been confirmed, even a moment ago. */
    assert(book[r] >= confirmed);
    /* A held robot gets no plan, and any other has its orders first. */
    assert(book[r] != GIVEN || (!is_hold && robot >= GIVEN));
#ifdef WITNESS
    assert(!(lost && confirmed == GIVEN && book[r] == GIVEN));
#endif
  fi
}

#define LAGS(r, p, word) (COUNTS(r, p) && book[r] < word)
#define SETTLED(p, word) \
  (disk[p] >= word && !LAGS(0, p, word) && !LAGS(1, p, word) && !LAGS(2, p, word))
#define KEEPS(p) SETTLED(p, confirmed)

#define EACH_STEP_OF(r, a, b)                                                       \
  :: d_step { restart(r) }                                                          \
  :: d_step { disk[r] > confirmed || (disk[r] > EMPTY && (KEEPS(a) || KEEPS(b))) -> \
              lose_disk(r) }                                                        \
  :: d_step { disk[r] = book[r] }                                                   \
  :: d_step { confirmed < spoken && !ENOUGH_TOLD && SAVED(r) ->                     \
              told = told | (1 << r) }                                              \
  :: d_step { (told & (1 << r)) && ENOUGH_TOLD -> recheck(r) }                      \
  :: d_step { book[r] < spoken -> take(book[r], book[r] + 1) }                      \
  :: d_step { book[r] > EMPTY -> take(book[r], book[r] - 1) }                       \
  :: d_step { count_echo(r, a) }                                                    \
  :: d_step { count_echo(r, b) }                                                    \
  :: d_step { end_echo(r, a) }                                                      \
  :: d_step { end_echo(r, b) }

inline lose_disk(r) {
#ifdef WITNESS
  lost = lost || r == 0;
#endif
  disk[r]--; restart(r)
}

#ifdef NO_SETTLING
#define SAVED(p) (disk[p] >= spoken)
#else
#define SAVED(p) SETTLED(p, spoken)
#endif
#ifdef NO_MAJORITY
#define DISKS 1
#else
#define DISKS 2
#endif
#define ENOUGH_TOLD ((told & 1) + ((told >> 1) & 1) + (told >> 2) + checked >= DISKS)

inline recheck(r) {
  told = told & ~(1 << r);
  checked++;
#ifdef NO_RECHECK
  /* As the promise asks, some disk still has the word. */
  confirmed = (checked == DISKS && (SAVED(0) || SAVED(1) || SAVED(2)) -> spoken : confirmed);
#else
  confirmed = (checked == DISKS -> spoken : confirmed);
#endif
  checked = checked % DISKS
}

init {
end:
  do
  :: d_step { spoken < LIFTED -> spoken++; told = 0; checked = 0 }
  EACH_STEP_OF(0, 1, 2)
  EACH_STEP_OF(1, 2, 0)
  EACH_STEP_OF(2, 0, 1)
  :: d_step { restart(0); forgot[0] = true }
  :: d_step { restart(1); forgot[1] = true }
  :: d_step { forgot[0] = false }
  :: d_step { forgot[1] = false }
#ifdef NO_SEAL
  :: d_step { take(book[0], LIFTED) }
#endif
  /* The relays are all alike. The order is a hold or a limit. The robot lacks the order, or has
   * it. */
  :: d_step { STEERS(0) ->
              plan(0, true, EMPTY); plan(0, true, GIVEN); plan(0, false, EMPTY);
              plan(0, false, GIVEN) }
  od
}
