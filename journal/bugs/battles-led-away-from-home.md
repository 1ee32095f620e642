# With uneven homes, over a tenth of the battles are led from elsewhere (open)

- **Found by** `Staging.AHomeUsesAllItsMembersAndOverloadsNone`, which is expected to fail.
- **Cause:** a home keeps only as many battles as its stage members may lead. One with twice the edges of others passes the rest on.
- **Nothing was tried.** By reasoning, a higher bound would only overload those members. More members on such machines would help, which is a change to how fleets are planned.
