# The project's libraries, and what each may include. `library(FOLDER USES...)` makes duelcast_NAME of a
# folder, which may include the libraries that it uses and those below them. check_includes.cmake reads this too.
library(src/base)
library(src/contracts base)
library(src/runtime contracts)
library(src/common runtime)

# One for each kind of process. None uses another.
library(src/edge common)
library(src/relay common)
library(src/mixer common)
library(src/stage common)
library(src/tally common)
library(src/ingest common)

# What a shard replicates includes nothing else of the stage.
closed_folder(src/stage/state)

library(src/fleet common)

# No node runs these. They use no role's code, except that a host's command takes senders as ingest does.
library(tools/client runtime)
library(tools/check client common)
library(tools/load check fleet)
library(tools/demo client ingest)

library(src/app edge relay mixer stage tally ingest fleet)
library(tools/commands app load demo)
