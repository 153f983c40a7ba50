// A program that visits thousands of nodes in no order spends up to an eighth of its time on
// finding their pages.
#pragma once

namespace leash::host {

// Grows the main thread's heap by one large step, of which only what is touched costs memory, and
// asks for huge pages there. A kernel that gives none only leaves the program slower.
void prefer_huge_pages();

}  // namespace leash::host
