"""Every draw follows from LEASH_TEST_SEED and from who draws."""
import os
import random
import zlib
from pathlib import Path

SEEDED = Path(__file__).resolve().parent / "seeded"
SEED = os.environ.get("LEASH_TEST_SEED", "1")
_children = random.Random(SEED)


def seed_this_process(name):
    import numpy  # Here, as it starts threads, which a script's isolate() would not allow.
    seed = zlib.crc32(f"{SEED} {name}".encode())
    random.seed(seed)
    numpy.random.seed(seed)
    _children.seed(f"children of {seed}")


def seeded(python_path):
    """The environment that gives the next Python program a seed of its own."""
    return {"PYTHONPATH": f"{python_path}:{SEEDED}", "PYTHONDONTWRITEBYTECODE": "1",
            "PYTHONHASHSEED": str(_children.getrandbits(32))}
