"""The proxy recipes in front of a cluster's first two edges, and cuts between them and their callers."""
import os, re, socket, subprocess, tempfile
from rig import CONTROL, drop, nft, wait

PROXY = ("127.0.0.1", 8080)


def cut(port, which=""):
    if not CONTROL:
        drop(f"tcp sport {port} {which}")


def heal():
    if not CONTROL:
        nft("delete table ip faults")


def recipe_of(name):
    return open(f"examples/proxies/{name}").read().replace("10.0.0.", "127.3.0.")


def certificate(cluster):
    """A file with a certificate and its key."""
    path = f"{cluster.folder}/live.pem"
    if not os.path.exists(path):
        request = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=live -keyout {path} -out {path}"
        subprocess.run(request.split(), check=True, capture_output=True)
    return path


def lines_for_tls(cluster, name):
    """The recipe's lines for edges with TLS, if those have the cluster's certificate."""
    lines = recipe_of(name)
    return lines.replace("/etc/ssl/certs/ca-certificates.crt", certificate(cluster)).replace("live.example", "live")


def launch(command, path, text, address):
    open(path, "w").write(text)
    proxy = subprocess.Popen([*command, path])
    if not wait(lambda: socket.socket().connect_ex(address) == 0, 10):
        raise RuntimeError(f"{command[0]} does not listen")
    return proxy


def start_nginx(cluster, tls=False, address=PROXY, edge_tls=False):
    f = tempfile.mkdtemp(dir=cluster.folder)
    more = " ssl; ssl_certificate {0}; ssl_certificate_key {0}".format(certificate(cluster)) if tls else ""
    recipe = recipe_of("nginx.conf").replace("/var/log/nginx", f)
    recipe = recipe.replace("server {", "server { listen %s:%d%s;" % (*address, more))
    if edge_tls:
        recipe = recipe.replace("proxy_pass http:", "proxy_pass https:")
        recipe = recipe.replace("server {", "server {\n" + lines_for_tls(cluster, "nginx-tls.conf"))
    temp = "".join(f"{kind}_temp_path {f}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    head = f"daemon off; master_process off; user root; pid {f}/pid; events {{}}"
    text = f"{head} http {{ access_log off; {temp}\n{recipe} }}"
    return launch(["nginx", "-e", "stderr", "-c"], f"{f}/nginx.conf", text, address)


def start_haproxy(cluster, tls=False, address=PROXY, edge_tls=False):
    bind = "bind %s:%d" % address + (f" ssl crt {certificate(cluster)}" if tls else "")
    text = re.sub(r"CONNECTIONS \d+", "CONNECTIONS 500", re.sub("bind .*", bind, recipe_of("haproxy.cfg")))
    if edge_tls:  # each thread has a TLS session of its own
        text = text.replace("defaults\n", "  nbthread 1\ndefaults\n" + lines_for_tls(cluster, "haproxy-tls.cfg"))
    return launch(["haproxy", "-q", "-db", "-f"], f"{cluster.folder}/haproxy-{address[1]}.cfg", text, address)
