# Edits the main nginx.conf, so that each core has room for 8,000 viewers. A viewer takes two connections.
/^worker_rlimit_nofile /d
/^worker_processes /a worker_rlimit_nofile 17000;
s/worker_connections [0-9]*;/worker_connections 16384;/
