# A download right after a check of the files was not logged

**Found by.** A model that tested the clients and connectors.

**Symptom.** With qBittorrent's refresh interval at 30 s, a download of 105 MB in 10 s was logged nowhere.

**Cause.** The list went from a check straight to seeding, so the progress was taken for that of the check. That rule keeps junk from earning credit while a seed is checked.

**Fix.** In that case the adapter asks for the torrent's wasted bytes, and counts the progress up to the received bytes less those. Without an answer it counts nothing, as before.

**Test.** `download_right_after_a_check_counts_without_its_wasted_bytes`.
