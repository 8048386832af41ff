"""Measurements that need other engines. `docs/performance.md` says how to run them."""
