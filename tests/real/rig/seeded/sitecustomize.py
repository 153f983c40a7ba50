"""Python imports this as each program of a site starts. It seeds `random`, and NumPy if used."""
import importlib.machinery
import os
import random
import sys

SEED = int(os.environ["PYTHONHASHSEED"])


class SeedsNumpy(importlib.machinery.SourceFileLoader):
    @classmethod
    def find_spec(cls, name, path, target=None):
        if name == "numpy.random":
            spec = importlib.machinery.PathFinder.find_spec(name, path)
            spec.loader = cls(name, spec.origin)
            return spec

    def exec_module(self, module):
        super().exec_module(module)
        module.seed(SEED)


random.seed(SEED)
sys.meta_path.insert(0, SeedsNumpy)
