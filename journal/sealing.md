# Sealing view state
