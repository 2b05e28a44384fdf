# Repeated charges could fill the uplink

- **Found by:** the project, by reading.
- **Symptom:** None was seen on real processes. While nothing commits, a gateway sent all its pending charges to every recipient each second,
  and each recipient proposed them each second. With 2,048 charges and 40 recipients, that is an estimated 12 MB/s.
- **Cause:** The interval ignored the size.
- **Fix:** A repetition delays the next one until it has had a quarter of the uplink. First copies are not delayed.
- **Test:** `repeated_charges_take_a_quarter_of_the_uplink_during_an_outage_of_the_ledger`.
