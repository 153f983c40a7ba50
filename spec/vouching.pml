/* Whose word makes a relay sure, at a site of two to RELAYS relays. See src/relay/orders/certainty.h
 * for the code. orders.pml has the whole of a site of three, and shows how a word is confirmed.
 *
 * The word under test *stands* from a moment at which over half of the relays have saved it, and no
 * relay that lacks it counts an echo of theirs. If any relay is ever sure without a word that stands,
 * then one is the first. Call that one relay 0. So the model follows only the echoes of relay 0, and
 * any other relay may be sure at any step, unless it lacks a word that stands. That is what brings
 * five relays within reach.
 *
 * Each set of relays is a mask. Relays restart at any time, and any number have their disks wiped,
 * so long as one disk is left that has had the word for as long as an echo lasts.
 *
 * tools/checks/spin verifies this, and that each switch below breaks an assertion.
 *   WITNESS       relay 0 of RELAYS catches up after a restart, with the most relays dead that may be
 *   NO_HALF       one sure peer vouches for a relay that hears half. This needs five relays to break
 *   NO_SURE_PEER  a relay that has not caught up counts itself, though none that it hears is sure
 *   NO_UNBROKEN   relays that have not caught up count toward that half
 */
#ifndef RELAYS
#define RELAYS 5
#endif
#define ALL ((1 << relays) - 1)
#define HALF ((relays + 1) / 2)
#define BIT(r) (1 << (r))
#define IN(set, r) (((set) >> (r)) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4) + IN(set, 5))

byte relays;
byte book, disk, was_sure;
bool stands;
/* These are relay 0's. */
bool sure;
byte echoes;
byte unbroken;  /* Those of the echoes that say `was_sure`. */
byte vouchers;  /* Those that also say `sure`. */

#define SAVED (IN(book, 0) -> disk : disk & ~echoes)
#define MAY_BE_SURE(p) (IN(book, p) || !stands)
#define HEARS_HALF (COUNT(echoes) + 1 >= HALF)
#if defined(NO_HALF)
#define VOUCHED ((vouchers != 0 && HEARS_HALF) || COUNT(unbroken) + IN(was_sure, 0) >= HALF)
#elif defined(NO_SURE_PEER)
#define VOUCHED (unbroken != 0 && COUNT(unbroken) + 1 >= HALF)
#elif defined(NO_UNBROKEN)
#define VOUCHED (IN(was_sure, 0) && HEARS_HALF)
#else
#define VOUCHED (COUNT(unbroken) + (IN(was_sure, 0) || vouchers != 0) >= HALF)
#endif

/* A relay that has the word does no harm by steering, so its echoes are dropped. */
inline review() {
#ifdef WITNESS
  assert(!(relays == RELAYS && stands && !IN(was_sure, 0) && VOUCHED && COUNT(echoes) + 1 == HALF));
#endif
  sure = (sure && HEARS_HALF) || (echoes | 1) == ALL || VOUCHED;
  was_sure = was_sure | sure;
  if
  :: IN(book, 0) -> echoes = 0; unbroken = 0; vouchers = 0; sure = false
  :: else
  fi;
  assert(!(stands && sure))
}

inline end_echo(p) {
  echoes = echoes & ~BIT(p); unbroken = unbroken & ~BIT(p); vouchers = vouchers & ~BIT(p)
}

inline count_echo(p, is_sure) {
  end_echo(p);
  book = book | IN(book, p);
  echoes = echoes | BIT(p);
  unbroken = unbroken | (was_sure & BIT(p));
  vouchers = vouchers | (is_sure << p);
  review()
}

inline restart(r) {
  book = (book & ~BIT(r)) | (disk & BIT(r));
  was_sure = was_sure & ~BIT(r);
  if
  :: r == 0 -> echoes = 0; unbroken = 0; vouchers = 0; sure = false
  :: else
  fi
}

#define EACH_STEP_OF(r)                                                         \
  :: d_step { r < relays -> book = book | BIT(r); review() }                    \
  :: d_step { IN(book, r) -> disk = disk | BIT(r) }                             \
  :: d_step { r < relays -> restart(r); skip }                                  \
  :: d_step { IN(disk, r) && (!stands || (SAVED & ~BIT(r)) != 0) ->             \
              disk = disk & ~BIT(r); restart(r); skip }

#define EACH_STEP_OF_PEER(p)                                                    \
  EACH_STEP_OF(p)                                                               \
  :: d_step { p < relays && MAY_BE_SURE(p) -> was_sure = was_sure | BIT(p) }    \
  :: d_step { p < relays -> count_echo(p, 0) }                                  \
  :: d_step { IN(was_sure, p) && MAY_BE_SURE(p) -> count_echo(p, 1) }           \
  :: d_step { IN(echoes, p) -> end_echo(p); review() }

init {
  select (relays : 2 .. RELAYS);
end:
  do
  :: d_step { 2 * COUNT(SAVED) > relays -> stands = true; review() }
  :: d_step { IN(book, 0) -> was_sure = was_sure | 1 }
  EACH_STEP_OF(0)
  EACH_STEP_OF_PEER(1)
  EACH_STEP_OF_PEER(2)
  EACH_STEP_OF_PEER(3)
  EACH_STEP_OF_PEER(4)
  EACH_STEP_OF_PEER(5)
  od
}
