import pytest

from rig import isolate


@pytest.fixture
def site(make_site):
    """In a network of its own."""
    isolate()
    return make_site()
