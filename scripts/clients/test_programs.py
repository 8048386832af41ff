from clients import programs


def test_jdbc(shop: str) -> None:
    programs.java("Checks.java", shop)


def test_node_postgres(shop: str) -> None:
    programs.node("checks.js", shop)
