# Hosts who began to send after their viewers had joined drowned the mixer

- **Found by** a model-made test on real processes.
- **Showed:** a mixer with room for 2 views admitted 18. Once the hosts sent, its load was 6.45, and 17 views had no picture.
- **Cause:** a silent host is charged as 720p. The mixer compared that reserve with the time taken, thought itself many times faster, and so gave the reserve away.
- **Fix:** a job whose cut lacks a seated host's live picture can show only that the mixer is slower than thought. Blanked hosts are reserved for as well.
- **Test:** `Hls.HostsWhoSendNothingYetKeepTheirRoomOnTheMixer`.
- **Cost:** fewer views of battles with silent or blanked hosts fit on a mixer. Hosts who go from small pictures to large ones can still overfill one, and no running view is shed.
