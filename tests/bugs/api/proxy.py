"""The manual's nginx recipe in front of a cluster's first two edges, and cuts between it and its callers."""
import re

from cluster import *

PROXY = ("127.0.0.1", 8080)


def nft(rules):
    if not CONTROL:
        subprocess.run(["nft", "-f", "-"], check=True, input=rules.encode())


def cut(port, which=""):
    nft(f"table ip faults {{ chain input {{ type filter hook input priority 0; tcp sport {port} {which} drop; }}\n}}")


def start_nginx(cluster, tls=False):
    f = cluster.folder
    recipe = re.search(r"```nginx\n([^`]*upstream edges[^`]*)```", open("docs/operations.md").read())[1]
    recipe = recipe.replace("10.0.0.", "127.3.0.").replace("/var/log/nginx", f)
    more = f" ssl; ssl_certificate {f}/crt; ssl_certificate_key {f}/key" if tls else ""
    if tls:
        request = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=live -keyout {f}/key -out {f}/crt"
        subprocess.run(request.split(), check=True, capture_output=True)
    recipe = recipe.replace("server {", "server { listen %s:%d%s;" % (*PROXY, more))
    temp = "".join(f"{kind}_temp_path {f}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    open(f"{f}/nginx.conf", "w").write(
        f"daemon off; master_process off; user root; pid {f}/pid; events {{}} http {{ access_log off; {temp}\n{recipe} }}"
    )
    nginx = subprocess.Popen(["nginx", "-e", "stderr", "-c", f"{f}/nginx.conf"])
    until(lambda: socket.socket().connect_ex(PROXY) == 0, 10)
    return nginx
