"""Which version each written object stands for, and noticing when it is used."""
