"""Counts what went wrong under each rule, and keeps the first few cases."""

from collections import Counter

EXAMPLES = 3


class Findings:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.examples: dict[str, list[str]] = {}

    def add(self, rule: str, case: str) -> None:
        self.counts[rule] += 1
        if self.counts[rule] <= EXAMPLES:
            self.examples.setdefault(rule, []).append(case)

    def merge(self, other: "Findings") -> None:
        self.counts += other.counts
        for rule, cases in other.examples.items():
            self.examples[rule] = (self.examples.get(rule, []) + cases)[:EXAMPLES]

    def lines(self) -> list[str]:
        return [line for rule, count in sorted(self.counts.items())
                for line in (f"{rule}: {count}", *(f"    {case}" for case in self.examples[rule]))]
