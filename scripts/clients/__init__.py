"""Real drivers, used as PostgreSQL's users use them."""
