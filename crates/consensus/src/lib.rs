//! A replicated log on openraft that tolerates empty and outdated disks.
