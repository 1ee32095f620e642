"""Packet rules, which hold in the case's own namespace."""

from .case import sh


def nft(rules):
    sh("nft", "-f", "-", input=rules)


def drop(*matches):
    """Drops what matches, until `nft("delete table ip faults")`. It does so on input, so senders get no error."""
    rules = "".join(f"{match} drop\n" for match in matches)
    nft(f"table ip faults {{ chain input {{ type filter hook input priority 0;\n{rules}}}\n}}")
