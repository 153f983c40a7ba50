/* Changes to an estate's list of voters, among hubs that are restored from any backup. See
 * docs/hubs.md for the rules, and change_hubs() in src/cli/keys/estate.cpp for the code.
 *
 * hubs.pml has how hubs on one list confirm a word and catch up, so each of those is one step here.
 * Hubs on different lists never meet, which is the worst case: no server or robot brings news of a
 * later list either. Each set of hubs is a mask.
 *
 * Hubs that are all restored to an earlier list see just what they would see after a power cut, and
 * must then steer. So no earlier list may ever be whole again: each change retires a voter, and a
 * retired hub is neither run nor restored. Any other hub may be, at any time, so long as one disk of
 * the newest list is left that has the confirmed word. All hubs stop for a change.
 *
 * tools/checks/spin verifies this, and that each switch below breaks an assertion.
 *   WITNESS     after a change, a restore and a power cut, a hub steers with the confirmed word
 *   NO_DROP     a change may only add voters
 *   NO_REFUSAL  a hub that a change drops stays in service, as no voter
 *   NO_BAR      a later list may name a retired hub again
 *   NO_ALL      half of the voters, just started, make a hub sure
 */
#define HUBS 4
#define LISTS 3
#define BIT(r) (1 << (r))
#define IN(set, r) (((set) >> (r)) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3))

byte lists[LISTS], newest;
byte file[HUBS];     /* The list on its disk. */
byte backups[HUBS];  /* The lists that it has had, as a mask. */
byte retired, word, sure;
bool confirmed;      /* No hub can see this. */
#ifdef WITNESS
bool restored, was_cut;
#endif

/* The voters that hub r can count. */
#define ON(n) (((file[0] == n) | (file[1] == n) << 1 | (file[2] == n) << 2 | (file[3] == n) << 3))
#define VOTERS(r) lists[file[r]]
#define HEARD(r) (VOTERS(r) & ON(file[r]) & ~retired)
#define IS_HALF(set, of) (2 * COUNT(set) >= COUNT(of))
#define KEEPS(set) (!confirmed || (word & (set)) != 0)

#ifdef NO_ALL
#define ARE_ALL(r) IS_HALF(HEARD(r), VOTERS(r))
#else
#define ARE_ALL(r) (HEARD(r) == VOTERS(r))
#endif
#ifdef NO_DROP
#define DROPS(next) (next != lists[newest])
#else
#define DROPS(next) ((lists[newest] & ~next) != 0)
#endif
#ifdef NO_BAR
#define BARRED 0
#else
#define BARRED retired
#endif

inline take_books(r, from) {
  word = word | (((word & (from)) != 0) << r); sure = sure | BIT(r)
}

inline restore(r, n) {
#ifdef WITNESS
  restored = restored || (confirmed && n < newest);
#endif
  file[r] = n; word = word & ~BIT(r); sure = sure & ~BIT(r)
}

inline change(next) {
#ifndef NO_REFUSAL
  retired = (retired | lists[newest]) & ~next;
#endif
  newest++; lists[newest] = next; sure = 0
}

#define RESTORE(r, n) \
  :: d_step { !IN(retired, r) && IN(backups[r], n) && KEEPS(lists[newest] & ~BIT(r)) -> restore(r, n) }

#define EACH_STEP_OF(r)                                                                            \
  :: d_step { !IN(retired, r) ->                                                                   \
              file[r] = newest; backups[r] = backups[r] | BIT(newest); sure = sure & ~BIT(r) }     \
  :: d_step { !IN(retired, r) && ARE_ALL(r) -> take_books(r, HEARD(r)) }                           \
  :: d_step { !IN(retired, r) && IS_HALF(HEARD(r) & sure, VOTERS(r)) ->                            \
              take_books(r, HEARD(r) & sure) }                                                     \
  :: d_step { IN(sure, r) -> word = word | BIT(r) }                                                \
  :: d_step { IN(sure, r) -> sure = sure & ~BIT(r) }                                               \
  :: d_step { IN(sure, r) && 2 * COUNT(HEARD(r) & word) > COUNT(VOTERS(r)) &&                      \
              (sure & ON(file[r]) & ~word) == 0 -> confirmed = true }                              \
  RESTORE(r, 0) RESTORE(r, 1) RESTORE(r, 2)

#define CHANGE(next)                                                                  \
  :: d_step { newest < LISTS - 1 && DROPS(next) && (next & BARRED) == 0 && KEEPS(next) -> \
              change(next) }
#define CHANGES(n) CHANGE((n + 1)) CHANGE((n + 2)) CHANGE((n + 3))

init {
  /* Hubs are alike, so only the size of the first list matters. */
  if :: lists[0] = 1 :: lists[0] = 3 :: lists[0] = 7 :: lists[0] = 15 fi;
  d_step { backups[0] = 1; backups[1] = 1; backups[2] = 1; backups[3] = 1 }
end:
  do
  EACH_STEP_OF(0)
  EACH_STEP_OF(1)
  EACH_STEP_OF(2)
  EACH_STEP_OF(3)
  CHANGES(0) CHANGES(3) CHANGES(6) CHANGES(9) CHANGES(12)
  :: d_step { confirmed -> assert((sure & ~word) == 0) }
#ifdef WITNESS
  :: d_step { restored -> sure = 0; was_cut = true }
  :: d_step { was_cut && COUNT(lists[newest]) > COUNT(lists[0]) -> assert(sure == 0) }
#endif
  od
}
