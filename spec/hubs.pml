/* An order among an estate's hubs. See docs/hubs.md for the rules, and src/relay/orders/voting.h
 * for the code. orders.pml has what a relay and a robot then do with a book.
 *
 * Hubs 0 to VOTERS - 1 vote, and the last hub does not. Each set of hubs is a mask. The word under
 * test is an order or a lift in any site's book, and a hub has it or lacks it. Any step may fail to
 * happen, which is a loss, a lost zone or a pause. The word may arrive anywhere at any time. Hubs
 * restart at any time, and any number have their disks wiped or restored, so long as one voter's
 * disk is left that has had the confirmed word for as long as an echo lasts.
 *
 * The list of voters is fixed here. voters.pml has its changes.
 *
 * An echo that a hub counts may end at any step. The voter that gave it knows when it is over.
 *
 * tools/checks/spin verifies this, and that each switch below breaks an assertion.
 *   WITNESS       the last hub steers with the confirmed word, while a voter is lost, after a wipe
 *   NO_MAJORITY   half of the voters, rounded down, confirm the word
 *   NO_SETTLING   a voter has saved the word while a hub that lacks it still counts its echo
 *   NO_FOLLOWERS  a voter waits so only for other voters
 *   NO_BOOT_WAIT  a voter waits so only for the echoes that it gave since it started
 *   NO_RECHECK    a voter's save counts, though that voter may have restarted since it told of it
 *   NO_BOOKS      an echo counts before its voter's books have come
 *   NO_LAPSE      a hub that hears too few voters stays sure
 *   NO_OUTSIDER   a hub that is no voter counts itself as one
 *   NO_UNBROKEN   voters that have restarted, and never caught up, make a hub sure
 *   NO_HALF       one voter that has caught up vouches for a hub that hears half of the voters
 */
#ifndef VOTERS
#define VOTERS 3
#endif
#define HUBS (VOTERS + 1)
#define ALL ((1 << VOTERS) - 1)
#define HALF ((VOTERS + 1) / 2)
#define BIT(r) (1 << (r))
#define IN(set, r) (((set) >> (r)) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4))

byte book, disk, sure, was_sure;
byte echoes[HUBS];    /* The voters whose echoes it counts. */
byte unbroken[HUBS];  /* Those of the echoes that say `was_sure`. */
bool confirmed;       /* No hub can see this. */

hidden byte i, j, saved;
#ifdef NO_BOOT_WAIT
byte unheeded[HUBS];  /* Echoes from before their voter's restart. */
#define HEEDED(r) (echoes[r] & ~unheeded[r])
#else
#define HEEDED(r) echoes[r]
#endif
#ifdef NO_RECHECK
byte told;
#endif
#ifdef WITNESS
bool wiped;
#endif

#ifdef NO_OUTSIDER
#define SELF(r) BIT(r)
#else
#define SELF(r) (BIT(r) & ALL)
#endif
#define HEARD(r) (echoes[r] | SELF(r))
#if defined(NO_UNBROKEN)
#define VOUCHED(r) true
#elif defined(NO_HALF)
#define VOUCHED(r) (unbroken[r] != 0)
#else
#define VOUCHED(r) (COUNT(unbroken[r] | (SELF(r) & was_sure)) >= HALF)
#endif
#ifdef NO_LAPSE
#define ENOUGH(r) (IN(sure, r) || COUNT(HEARD(r)) >= HALF)
#else
#define ENOUGH(r) (COUNT(HEARD(r)) >= HALF)
#endif

inline review(r) {
  if
  :: (HEARD(r) & ALL) == ALL || (ENOUGH(r) && (IN(sure, r) || VOUCHED(r))) ->
     sure = sure | BIT(r); was_sure = was_sure | BIT(r)
  :: else -> sure = sure & ~BIT(r)
  fi
}

/* A hub that has the word does no harm by steering. So its echoes are dropped, and it may catch up
 * at any step. That only adds runs, and leaves far fewer states. */
inline simplify(r) {
#ifndef WITNESS
  if
  :: IN(book, r) -> echoes[r] = 0; unbroken[r] = 0; sure = sure & ~BIT(r)
  :: else
  fi;
#endif
#ifdef NO_BOOT_WAIT
  unheeded[r] = unheeded[r] & echoes[r];
#endif
  was_sure = was_sure & ALL
}

inline count_echo(r, p) {
#ifndef NO_BOOKS
  book = book | (IN(book, p) << r);
#endif
#ifdef NO_BOOT_WAIT
  unheeded[r] = unheeded[r] & ~BIT(p);
#endif
  echoes[r] = echoes[r] | BIT(p);
  unbroken[r] = (unbroken[r] & ~BIT(p)) | (was_sure & BIT(p));
  review(r); simplify(r)
}

inline end_echo(r, p) {
  echoes[r] = echoes[r] & ~BIT(p); unbroken[r] = unbroken[r] & ~BIT(p); review(r); simplify(r)
}

inline restart(r) {
#ifdef NO_BOOT_WAIT
  for (i : 0 .. VOTERS) { unheeded[i] = unheeded[i] | (echoes[i] & BIT(r)) }
#endif
  book = (book & ~BIT(r)) | (disk & BIT(r));
  sure = sure & ~BIT(r); was_sure = was_sure & ~BIT(r); echoes[r] = 0; unbroken[r] = 0;
  simplify(r)
}

/* The voters that have the word on disk, and whose echo no hub up to `last` counts without it. */
inline find_saved(last) {
  saved = disk & ALL;
  for (j : 0 .. last) { saved = (IN(book, j) -> saved : saved & ~HEEDED(j)) }
}

inline wipe(r) {
  find_saved(VOTERS);
  if
  :: !confirmed || (saved & ~BIT(r)) != 0 ->
#ifdef WITNESS
     wiped = wiped || (confirmed && IN(disk, r));
#endif
     disk = disk & ~BIT(r); restart(r)
  :: else
  fi
}

#if defined(NO_SETTLING)
#define LAST_AWAITED -1
#elif defined(NO_FOLLOWERS)
#define LAST_AWAITED (VOTERS - 1)
#else
#define LAST_AWAITED VOTERS
#endif
#ifdef NO_MAJORITY
#define DISKS (VOTERS / 2)
#else
#define DISKS (VOTERS / 2 + 1)
#endif

inline confirm() {
  find_saved(LAST_AWAITED);
#ifdef NO_RECHECK
  told = told | saved;
  saved = told;
#endif
  confirmed = confirmed || COUNT(saved) >= DISKS;
}

#define ECHO(r, p)                                                   \
  :: d_step { r != p && p < VOTERS && r < HUBS -> count_echo(r, p) } \
  :: d_step { r < HUBS && IN(echoes[r % HUBS], p) -> end_echo(r, p) }

#define EACH_STEP_OF(r)                                                  \
  :: d_step { r < HUBS -> book = book | BIT(r); simplify(r) }            \
  :: d_step { r < VOTERS && IN(book, r) -> disk = disk | BIT(r) }        \
  :: d_step { r < VOTERS && IN(book, r) -> was_sure = was_sure | BIT(r) } \
  :: d_step { r < HUBS -> restart(r) }                                   \
  :: d_step { r < VOTERS -> wipe(r); skip }                              \
  ECHO(r, 0) ECHO(r, 1) ECHO(r, 2) ECHO(r, 3)

init {
end:
  do
  :: d_step { confirm() }
  EACH_STEP_OF(0)
  EACH_STEP_OF(1)
  EACH_STEP_OF(2)
  EACH_STEP_OF(3)
  EACH_STEP_OF(4)
  /* Each hub that steers has the word, even if that was confirmed a moment ago. */
  :: d_step { confirmed -> assert((sure & ~book) == 0) }
#ifdef WITNESS
  :: d_step { confirmed && wiped && IN(sure, VOTERS) -> assert(echoes[VOTERS] == ALL) }
#endif
  od
}
